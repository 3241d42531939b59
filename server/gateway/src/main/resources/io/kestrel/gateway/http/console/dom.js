// The page is built only from these. Strings become text nodes and never markup, since anyone who can append can write them.

/** What leaves no mark or passes for a space, and the spaces that a page would drop. */
const INVISIBLE = /([\p{C}\p{Default_Ignorable_Code_Point}\u2800]|[^\S ]|(?<=^| ) | $)/u;
const INVISIBLE_OR_ACCENT = new RegExp(`(\\p{M}|${INVISIBLE.source.slice(1)}`, "u");
const INVISIBLE_IN_TEXT = /((?![\t\n\r ])[\p{C}\p{Default_Ignorable_Code_Point}\u2800\s])/u;
/** Each mark is an element, and a megabyte of them would stall the page. */
const MOST_MARKS = 2000;

export const byId = id => document.getElementById(id);

export const element = (name, attributes, ...children) => fill(document.createElement(name), attributes, children);

export const shape = (name, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", name), attributes, children);

export const cell = (...children) => element("td", {}, ...children);

export const whole = value => Math.round(value).toLocaleString("en-US");

export const figure = value => value === null ? "–" : value > 0 && value < 10 ? value.toFixed(1) : whole(value);

export const numberCell = value => element("td", { class: "number" }, value == null ? "–" : whole(value));

export const plural = (count, noun) => `${whole(count)} ${noun}${count === 1 ? "" : "s"}`;

/** Names are compared byte for byte, so two that differ must not look the same. Such characters become their code points. */
export const exactly = name => marked(name.split(name === name.normalize() ? INVISIBLE : INVISIBLE_OR_ACCENT));

/** The same for data and errors, whose lines, tabs and spaces are their layout. */
export const visibly = text => marked(text.split(INVISIBLE_IN_TEXT));

/** Every second part is a character to mark. */
function marked(parts) {
  const codePoint = character => `U+${character.codePointAt(0).toString(16).toUpperCase().padStart(4, "0")}`;
  const texts = parts.map((part, i) => (i % 2 ? codePoint(part) : part));
  const rest = texts.splice(2 * MOST_MARKS).join("");
  return element("bdi", {}, ...texts.map((text, i) => (i % 2 ? element("span", { class: "code-point" }, text) : text)), rest);
}

export function isSelected(node) {
  const selection = getSelection();
  return !selection.isCollapsed && selection.getRangeAt(0).intersectsNode(node);
}

/**
 * Gives `parent` these children, but touches only what has changed, so a selection, the focus and a click survive.
 * Selected text stays even if it is out of date, and the parent is dimmed meanwhile.
 */
export function redraw(parent, ...children) {
  const fresh = element(parent.localName, {}, ...children);
  if (parent.closest("table")) labelCells(parent.closest("table"), fresh);
  parent.classList.toggle("stale", !update(parent, fresh));
}

/** A narrow window has no room for a table's head, so each cell carries its heading. */
export function labelCells(table, within = table) {
  const headings = table.tHead.rows[0].cells;
  for (const each of within.querySelectorAll("td:not([colspan])")) each.dataset.heading = headings[each.cellIndex].textContent;
  return table;
}

/** Gives whether everything could be updated. */
function update(shown, fresh) {
  const [olds, news] = [[...shown.childNodes], [...fresh.childNodes]];
  shown.append(...news.slice(olds.length));
  return olds.map((old, i) => {
    if (news[i]?.cloneNode().isEqualNode(old.cloneNode())) return old.nodeType === Node.TEXT_NODE || update(old, news[i]);
    if (isSelected(old)) return false;
    old.replaceWith(...news.slice(i, i + 1));
    return true;
  }).every(Boolean);
}

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children);
  return node;
}
