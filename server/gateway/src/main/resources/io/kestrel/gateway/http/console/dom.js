// The page is built only from these. Strings become text nodes and never markup, since anyone who can append can write them.

export const byId = id => document.getElementById(id);

export const element = (name, attributes, ...children) => fill(document.createElement(name), attributes, children);

export const shape = (name, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", name), attributes, children);

export const cell = (...children) => element("td", {}, ...children);

export const whole = value => Math.round(value).toLocaleString("en-US");

export const figure = value => value === null ? "–" : value > 0 && value < 10 ? value.toFixed(1) : whole(value);

export const numberCell = value => element("td", { class: "number" }, value == null ? "–" : whole(value));

export const plural = (count, noun) => `${whole(count)} ${noun}${count === 1 ? "" : "s"}`;

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children);
  return node;
}
