// The page checks no rule. It shows the view's table, sends orders, and repeats what it is told.

import { startHolds } from './holds.js';

const POLL_MILLIS = 200;

export const $ = id => document.getElementById(id);
export const write = (id, number) => $(id).textContent = number.toLocaleString('en');
const element = (tag, properties) => Object.assign(document.createElement(tag), properties);

/** A GET, or with a body a POST. Throws if the server gives no answer or fails. */
export async function call(path, body) {
  const post = { method: 'POST', headers: { 'Content-Type': 'application/json' }, body: JSON.stringify(body) };
  const response = await fetch('api/' + path, body && post);
  const answer = await response.json();
  if (response.status >= 500) throw new Error(answer.message);
  return answer;
}

const stadium = await call('stadium');
export const show = stadium.shows.find(name => location.search === '?' + name) ?? stadium.shows[0];
const circles = new Map(stadium.seats.map(seat => [seat.name, drawSeat(seat)]));
let tickets = [];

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
export const fan = () => $('fan').value.trim();

function paint() {
  const bySeat = new Map(tickets.map(ticket => [ticket.seat, ticket]));
  const chosen = wanted();
  for (const [seat, circle] of circles) {
    const ticket = bySeat.get(seat);
    const state = !ticket ? 'free' : ticket.fan === fan() ? 'mine' : ticket.withCode ? 'with-code' : 'sold';
    const classes = chosen.includes(seat) ? state + ' chosen' : state;
    if (circle.getAttribute('class') !== classes) circle.setAttribute('class', classes);
  }
  const byFan = Map.groupBy(tickets, ticket => ticket.fan);
  $('mine').replaceChildren(...(byFan.get(fan()) ?? []).map(ticket => element('li', { textContent: ticket.seat })));
  write('sold', bySeat.size);
  write('code-uses', tickets.filter(ticket => ticket.withCode).length);
  write('most', Math.max(0, ...[...byFan.values()].map(own => own.length)));
  write('twice', tickets.length - bySeat.size);
  $('twice').className = tickets.length === bySeat.size ? 'good' : 'bad';
}

// Refreshes take turns, so that an older answer cannot undo a purchase on the screen.
let lastRefresh = Promise.resolve();
const refresh = () => lastRefresh = lastRefresh.then(() => call(show)).then(display).catch(failure => {
  showHealth('bad', failure instanceof TypeError ? 'The application does not answer' : failure.message);
});

function display({ tickets: sold, code, rush, viewLag, viewProblem }) {
  tickets = sold;
  paint();
  $('code').placeholder = code;
  $('rush').disabled = rush.running;
  $('rush').textContent = rush.running ? 'The rush is on' : 'Start the rush';
  for (const { id } of $('answers').querySelectorAll('dd')) write(id, rush.answers[id] ?? 0);
  if (viewProblem) showHealth('bad', viewProblem);
  else showHealth('good', viewLag ? `The view is ${viewLag} event${viewLag > 1 ? 's' : ''} behind` : 'The view is up to date');
}

const showHealth = (className, textContent) => Object.assign($('health'), { className, textContent });

// ---- Buying

// An order keeps its key until it has an answer. So sending it again cannot buy twice, or be refused for its own seats.
const unanswered = new Map();

const orderOnForm = () => ({ fan: fan(), seats: wanted(), code: $('code').value.trim().toUpperCase() });

async function buy() {
  const order = orderOnForm();
  const id = JSON.stringify(order);
  if (!unanswered.has(id)) unanswered.set(id, crypto.randomUUID());
  const { result = 'REFUSED', message } = await call(show + '/orders', { ...order, key: unanswered.get(id) })
    .catch(() => ({ result: 'UNKNOWN', message: 'No answer came. Press Buy again: it cannot count twice.' }));
  if (result !== 'UNKNOWN') unanswered.delete(id);
  if (result === 'BOUGHT') $('wanted').value = '';
  await tell(result, message);
}

async function tell(result, message) {
  await refresh();
  Object.assign($('answer'), { className: result.toLowerCase(), textContent: message });
}

$('order').oninput = paint;
$('order').onsubmit = event => {
  event.preventDefault();
  Object.assign($('answer'), { className: '', textContent: 'Buying ...' });
  $('buy').disabled = true;
  buy().finally(() => $('buy').disabled = false);
};
$('rush').onclick = () => call(show + '/rush', {}).then(refresh, refresh);

// ---- Starting

$('shows').append(...stadium.shows.map(name =>
  element('a', { href: '?' + name, textContent: name, ariaCurrent: name === show ? 'page' : null })));
write('capacity', stadium.seats.length);
write('code-limit', stadium.rules.usesPerPromo);
write('fan-limit', stadium.rules.ticketsPerFan);

startHolds({ call, show, orderOnForm, tell });

const poll = () => refresh().then(() => setTimeout(poll, POLL_MILLIS));
poll();
