// Holds. The countdown only informs: it is the store that frees the seats, and that decides whether a payment was in time.

const POLL_MILLIS = 200;

const $ = id => document.getElementById(id);

/** `tell` shows an answer. */
export function startHolds({ call, show, submit, tell }) {
  // The order that is held, with its key, until it is paid for or gone. It outlasts a reload.
  let held = JSON.parse(sessionStorage.getItem('held ' + show));
  let steps = 0;

  function keep(order) {
    held = order;
    sessionStorage.setItem('held ' + show, JSON.stringify(held));
    $('pay').disabled = !held;
    steps++;
  }

  async function refresh() {
    const stepsBefore = steps;
    const millisLeft = await call(show + '/holds').catch(() => null);
    if (!millisLeft || steps !== stepsBefore) return;
    for (const circle of $('seats').children) circle.toggleAttribute('data-held', circle.id in millisLeft);
    const left = held ? millisLeft[held.seats[0]] : undefined;
    $('pay').disabled = !held;
    $('pay').textContent = left === undefined ? 'Pay' : `Pay within ${Math.ceil(left / 1000)} s`;
  }

  $('pay').onclick = async () => {
    const order = held;
    const answer = await submit('payments', order);
    if (answer.result !== 'UNKNOWN' && held === order) keep(null);
    await refresh();
    await tell(answer);
  };

  const poll = () => refresh().then(() => setTimeout(poll, POLL_MILLIS));
  poll();
  return { keep, refresh };
}
