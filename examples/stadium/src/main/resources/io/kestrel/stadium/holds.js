// Holds. The countdown only informs: it is the store that frees the seats, and that decides whether a payment was in time.

const POLL_MILLIS = 200;

const $ = id => document.getElementById(id);

/** `tell` shows an answer. */
export function startHolds({ call, show, submit, tell }) {
  // The orders that are held, each with its key and position, until they are paid for or gone. They outlast a reload.
  let held = JSON.parse(sessionStorage.getItem('held ' + show)) ?? [];
  let steps = 0;
  let asking = 0;

  function store(orders) {
    held = orders;
    sessionStorage.setItem('held ' + show, JSON.stringify(held));
    $('pay').disabled = !held.length;
    steps++;
  }

  async function refresh() {
    const stepsBefore = steps;
    const bySeat = await call(show + '/holds').catch(() => null);
    if (!bySeat || steps !== stepsBefore) return;
    for (const circle of $('seats').children) circle.toggleAttribute('data-held', circle.id in bySeat);
    const millisLeft = new Map(Object.values(bySeat).map(hold => [hold.position, hold.millisLeft]));
    const left = Math.min(...held.map(hold => millisLeft.get(hold.position) ?? Infinity));
    $('pay').disabled = !held.length;
    $('pay').textContent = left === Infinity ? 'Pay' : `Pay within ${Math.ceil(left / 1000)} s`;
    const unseen = held.find(hold => !millisLeft.has(hold.position));
    if (unseen && !asking) askAbout(unseen);
  }

  /** The view may only be behind, so it is the store that says whether a hold has ended. */
  async function askAbout(hold) {
    const stepsBefore = steps;
    const answer = await send('holds', hold);
    if (steps === stepsBefore + 1 && !held.includes(hold) && !asking) await tell(answer);
  }

  async function send(step, hold) {
    asking++;
    const answer = await submit(step, hold.order);
    asking--;
    if (!['UNKNOWN', 'HELD'].includes(answer.result)) store(held.filter(other => other !== hold));
    return answer;
  }

  $('pay').onclick = async () => {
    const answers = await Promise.all(held.map(hold => send('payments', hold)));
    const { result } = answers.find(answer => answer.result !== 'BOUGHT') ?? answers[0];
    await refresh();
    await tell({ result, message: [...new Set(answers.map(answer => answer.message))].join(' ') });
  };

  const poll = () => refresh().then(() => setTimeout(poll, POLL_MILLIS));
  poll();
  return { keep: hold => store([...held, hold]), refresh };
}
