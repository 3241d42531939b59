// Standing tickets and the gift card. Their figures are sums that the store keeps, so they need no view.

import { $, call, fan, show, submit, write } from './app.js';

const POLL_MILLIS = 500;

async function look() {
  const { placesLeft, price, onTheCard } = await call(show + '/standing', { fan: fan() }).catch(() => ({}));
  if (price === undefined) return;
  write('places-left', placesLeft);
  write('price', price);
  write('on-the-card', onTheCard);
}

async function send(step, order) {
  $('standing-answer').textContent = '';
  const { result, message } = await submit(step, order);
  // A second Enter then finds the form empty, and buys nothing.
  if (result === 'BOUGHT' && order.tickets) $('tickets').value = '';
  await look();
  Object.assign($('standing-answer'), { className: result === 'BOUGHT' ? 'good' : 'bad', textContent: message });
}

$('load').onclick = () => send('standing/load', { fan: fan() });
$('standing').onsubmit = event => {
  event.preventDefault();
  send('standing/orders', { fan: fan(), tickets: $('tickets').valueAsNumber });
};

const poll = () => look().then(() => setTimeout(poll, POLL_MILLIS));
poll();
