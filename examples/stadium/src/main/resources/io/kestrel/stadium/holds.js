// Holds. The countdown only informs: it is the store that frees the seats, and that decides whether a payment was in time.

const POLL_MILLIS = 200;

const $ = id => document.getElementById(id);

/** `orderOnForm` gives the order that is typed in, and `tell` shows an answer. */
export function startHolds({ call, show, orderOnForm, tell }) {
  // It keeps its key from the first try of its hold until it is paid for or gone.
  let order = null;
  let isHeld = false;
  let steps = 0;

  async function send(step) {
    const { result = 'REFUSED', message } = await call(`${show}/${step}`, order)
      .catch(() => ({ result: 'UNKNOWN', message: 'No answer came. Press it again: it cannot count twice.' }));
    steps++;
    if (result !== 'UNKNOWN') isHeld = result === 'HELD';
    if (result === 'BOUGHT' || result === 'REFUSED') order = null;
    if (result === 'HELD') $('wanted').value = '';
    await refresh();
    await tell(result, message);
  }

  async function refresh() {
    const stepsBefore = steps;
    const millisLeft = await call(show + '/holds').catch(() => null);
    if (!millisLeft || steps !== stepsBefore) return;
    for (const circle of $('seats').children) circle.toggleAttribute('data-held', circle.id in millisLeft);
    const left = isHeld ? millisLeft[order.seats[0]] : undefined;
    $('pay').disabled = !isHeld;
    $('pay').textContent = left === undefined ? 'Pay' : `Pay within ${Math.ceil(left / 1000)} s`;
  }

  $('hold').onclick = () => {
    const typed = orderOnForm();
    const isResend = order && !isHeld && JSON.stringify({ ...typed, key: order.key }) === JSON.stringify(order);
    if (!isResend) order = { ...typed, key: crypto.randomUUID() };
    isHeld = false;
    send('holds');
  };
  $('pay').onclick = () => send('payments');

  const poll = () => refresh().then(() => setTimeout(poll, POLL_MILLIS));
  poll();
}
