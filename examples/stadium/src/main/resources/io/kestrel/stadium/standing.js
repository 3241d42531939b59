// Standing tickets and the gift card. Their figures are sums that the store keeps, so they need no view.

import { $, call, fan, show, write } from './app.js';

const POLL_MILLIS = 500;

async function look() {
  const { placesLeft, price, onTheCard } = await call(show + '/standing', { fan: fan() }).catch(() => ({}));
  if (price === undefined) return;
  write('places-left', placesLeft);
  write('price', price);
  write('on-the-card', onTheCard);
}

// As with seats, an order keeps its key until it has an answer.
const unanswered = new Map();

async function send(path, order) {
  const id = path + JSON.stringify(order);
  if (!unanswered.has(id)) unanswered.set(id, crypto.randomUUID());
  $('standing-answer').textContent = '';
  const { result = 'REFUSED', message } = await call(show + path, { ...order, key: unanswered.get(id) })
    .catch(() => ({ result: 'UNKNOWN', message: 'No answer came. Press again: it cannot count twice.' }));
  if (result !== 'UNKNOWN') unanswered.delete(id);
  await look();
  Object.assign($('standing-answer'), { className: result === 'BOUGHT' ? 'good' : 'bad', textContent: message });
}

$('load').onclick = () => send('/standing/load', { fan: fan() });
$('standing').onsubmit = event => {
  event.preventDefault();
  send('/standing/orders', { fan: fan(), tickets: $('tickets').valueAsNumber });
};

const poll = () => look().then(() => setTimeout(poll, POLL_MILLIS));
poll();
