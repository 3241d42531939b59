// The page checks no rule. It shows the view's table, sends orders, and repeats what it is told.

import { startHolds } from './holds.js';

const POLL_MILLIS = 200;
const LOOK_TIMEOUT_MILLIS = 5000;
// The application waits for the store and then for the view, and may still answer until then.
const ORDER_TIMEOUT_MILLIS = 45000;

export const $ = id => document.getElementById(id);
// Text that is written again, even unchanged, would lose its selection.
const say = (id, text) => $(id).textContent === text || ($(id).textContent = text);
export const write = (id, number) => say(id, number.toLocaleString('en'));
const element = (tag, properties) => Object.assign(document.createElement(tag), properties);

/** A GET, or with a body a POST. Throws if the server gives no answer or fails. */
export async function call(path, body, timeoutMillis = LOOK_TIMEOUT_MILLIS) {
  const post = { method: 'POST', headers: { 'Content-Type': 'application/json' }, body: JSON.stringify(body) };
  const response = await fetch('api/' + path, { ...body && post, signal: AbortSignal.timeout(timeoutMillis) });
  const answer = await response.json();
  if (response.status >= 500) throw new Error(answer.message);
  return answer;
}

const stadium = await call('stadium');
export const show = stadium.shows.find(name => location.search === '?' + name) ?? stadium.shows[0];
const circles = new Map(stadium.seats.map(seat => [seat.name, drawSeat(seat)]));
let tickets = [];
let soldSeats = new Set();

// ---- The seat map

function drawSeat({ name, x, y }) {
  const svg = tag => document.createElementNS('http://www.w3.org/2000/svg', tag);
  const circle = svg('circle');
  for (const [key, value] of Object.entries({ id: name, cx: x, cy: y, r: 0.4 })) circle.setAttribute(key, value);
  circle.appendChild(svg('title')).textContent = name;
  circle.onclick = () => {
    const others = wanted().filter(seat => seat !== name);
    $('wanted').value = (wanted().includes(name) ? others : [...others, name]).join(', ');
    paint();
  };
  return $('seats').appendChild(circle);
}

const wanted = () => $('wanted').value.toUpperCase().match(/[^\s,]+/g) ?? [];
// Tags are compared byte for byte, and keyboards differ in how they spell an accent.
export const fan = () => $('fan').value.normalize().replace(/\s+/g, ' ').trim();

function paint() {
  const bySeat = new Map(tickets.map(ticket => [ticket.seat, ticket]));
  const chosen = wanted();
  for (const [seat, circle] of circles) {
    const ticket = bySeat.get(seat);
    const state = !ticket ? (soldSeats.has(seat) ? 'sold' : 'free') : ticket.fan === fan() ? 'mine' : ticket.withCode ? 'with-code' : 'sold';
    const classes = chosen.includes(seat) ? state + ' chosen' : state;
    if (circle.getAttribute('class') !== classes) circle.setAttribute('class', classes);
  }
  const byFan = Map.groupBy(tickets, ticket => ticket.fan);
  const mine = (byFan.get(fan()) ?? []).map(ticket => ticket.seat);
  if ($('mine').textContent !== mine.join('')) $('mine').replaceChildren(...mine.map(seat => element('li', { textContent: seat })));
  write('sold', bySeat.size);
  write('code-uses', tickets.filter(ticket => ticket.withCode).length);
  write('most', Math.max(0, ...[...byFan.values()].map(own => own.length)));
  write('twice', tickets.length - bySeat.size);
  $('twice').className = tickets.length === bySeat.size ? 'good' : 'bad';
}

// Refreshes take turns, so that an older answer cannot undo a purchase on the screen.
let lastRefresh = Promise.resolve();
const refresh = () => lastRefresh = lastRefresh.then(() => call(show)).then(display).catch(failure => {
  showHealth('bad', failure instanceof TypeError || failure instanceof DOMException ? 'The application does not answer' : failure.message);
});

function display({ sold, tickets: inTheView, code, rush, viewLag, viewProblem }) {
  tickets = inTheView;
  soldSeats = new Set(sold);
  paint();
  $('code').placeholder = code;
  $('rush').disabled = rush.running;
  $('rush').textContent = rush.running ? 'The rush is on' : 'Start the rush';
  for (const { id } of $('answers').querySelectorAll('dd')) write(id, rush.answers[id] ?? 0);
  if (viewProblem) showHealth('bad', viewProblem);
  else showHealth('good', viewLag ? `The view is ${viewLag} event${viewLag > 1 ? 's' : ''} behind` : 'The view is up to date');
}

function showHealth(tone, text) {
  $('health').className = tone;
  say('health', text);
}

// ---- Buying

/**
 * An order keeps its key until it has an answer, even across a reload. So sending it again cannot buy twice, or be
 * refused for its own seats.
 */
export async function submit(step, order) {
  const id = `${show}/${step} ${JSON.stringify(order)}`;
  const key = sessionStorage[id] ??= order.key ?? crypto.randomUUID();
  const { result = 'REFUSED', message, hold } = await call(`${show}/${step}`, { ...order, key }, ORDER_TIMEOUT_MILLIS)
    .catch(() => ({ result: 'UNKNOWN', message: 'No answer came. Press it again: it cannot count twice.' }));
  if (result !== 'UNKNOWN') sessionStorage.removeItem(id);
  return { result, message, key, hold };
}

const orderOnForm = () => ({ fan: fan(), seats: wanted(), code: $('code').value.trim().toUpperCase() });

/** Buys or holds what is on the form. Gives the order, with its key, and its position, if it is now held. */
async function place(step) {
  const order = orderOnForm();
  // A second press finds the form empty, which is no reason to take the confirmation away.
  if (!order.seats.length && $('answer').matches('.bought, .held')) return null;
  Object.assign($('answer'), { className: '', textContent: 'One moment ...' });
  $('buy').disabled = $('hold').disabled = true;
  const answer = await submit(step, order);
  await refresh();
  await holds.refresh();
  const isOurs = seat => ['BOUGHT', 'HELD'].includes(answer.result) && order.seats.includes(seat);
  const isFree = seat => !isOurs(seat) && circles.get(seat)?.matches('.free:not([data-held])');
  if (answer.result !== 'UNKNOWN') $('wanted').value = wanted().filter(isFree).join(', ');
  paint();
  $('buy').disabled = $('hold').disabled = false;
  tell(answer);
  return answer.result === 'HELD' ? { order: { ...order, key: answer.key }, position: answer.hold } : null;
}

async function buyBest() {
  const { fan, code } = orderOnForm();
  Object.assign($('answer'), { className: '', textContent: 'One moment ...' });
  $('best').disabled = true;
  const answer = await submit('best', { fan, code, count: Number($('count').value) });
  await refresh();
  $('best').disabled = false;
  tell(answer);
}

const tell = ({ result, message }) => Object.assign($('answer'), { className: result.toLowerCase(), textContent: message });

// The answer to a click can come before the second half of a double click, which must not count as another order.
addEventListener('click', click => {
  if (click.detail < 2 || !click.target.matches('button, circle')) return;
  click.preventDefault();
  click.stopPropagation();
}, { capture: true });

// Each tab keeps its own buyer, and a new one begins with the latest.
$('fan').value = sessionStorage.fan ??= localStorage.fan ?? $('fan').value;
$('fan').oninput = () => sessionStorage.fan = localStorage.fan = $('fan').value;

$('order').oninput = paint;
$('order').onsubmit = event => {
  event.preventDefault();
  place('orders');
};
$('hold').onclick = () => place('holds').then(held => held && holds.keep(held));
$('best').onclick = buyBest;
$('picking').hidden = !stadium.picks;
$('rush').onclick = () => call(show + '/rush', {}).then(refresh, refresh);

// ---- Starting

$('shows').append(...stadium.shows.map(name =>
  element('a', { href: '?' + name, textContent: name, ariaCurrent: name === show ? 'page' : null })));
write('capacity', stadium.seats.length);
write('code-limit', stadium.rules.usesPerPromo);
write('fan-limit', stadium.rules.ticketsPerFan);

const holds = startHolds({ call, show, submit, tell: answer => refresh().then(() => tell(answer)) });

const poll = () => refresh().then(() => setTimeout(poll, POLL_MILLIS));
poll();
