// Holds. The countdown only informs: it is the store that frees the seats, and that decides whether a payment was in time.

const POLL_MILLIS = 200;

const $ = id => document.getElementById(id);

/** `tell` shows an answer. */
export function startHolds({ call, show, submit, tell }) {
  // The orders that are held, each with its key, until they are paid for or gone. They outlast a reload.
  let held = JSON.parse(sessionStorage.getItem('holds ' + show)) ?? [];
  let steps = 0;

  function store(orders) {
    held = orders;
    sessionStorage.setItem('holds ' + show, JSON.stringify(held));
    $('pay').disabled = !held.length;
    steps++;
  }

  async function refresh() {
    const stepsBefore = steps;
    const millisLeft = await call(show + '/holds').catch(() => null);
    if (!millisLeft || steps !== stepsBefore) return;
    for (const circle of $('seats').children) circle.toggleAttribute('data-held', circle.id in millisLeft);
    const left = Math.min(...held.map(order => millisLeft[order.seats[0]] ?? Infinity));
    $('pay').disabled = !held.length;
    $('pay').textContent = left === Infinity ? 'Pay' : `Pay within ${Math.ceil(left / 1000)} s`;
  }

  async function pay(order) {
    const answer = await submit('payments', order);
    if (answer.result !== 'UNKNOWN') store(held.filter(other => other !== order));
    return answer;
  }

  $('pay').onclick = async () => {
    const answers = await Promise.all(held.map(pay));
    const { result } = answers.find(answer => answer.result !== 'BOUGHT') ?? answers[0];
    await refresh();
    await tell({ result, message: [...new Set(answers.map(answer => answer.message))].join(' ') });
  };

  const poll = () => refresh().then(() => setTimeout(poll, POLL_MILLIS));
  poll();
  return { keep: order => store([...held, order]), refresh };
}
