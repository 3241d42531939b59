// Queries as on the command line, where a bare name is a tag. JSON serves for names that the short form cannot spell.

const TERM = /^(?:(type|tag)=)?(.*)$/s;

export function parseQuery(typed) {
  const text = typed.trim();
  if (text === "" || text === "*") return { items: [] };
  return text.startsWith("{") ? JSON.parse(text) : { items: text.split("|").map(parseItem) };
}

/** The text as one name, if the short form would split it. Otherwise null. */
export function asOneName(typed) {
  const [, kind = "tag", name] = TERM.exec(typed.trim());
  return /[,|]/.test(name) && !typed.trim().startsWith("{") ? spell(kind, name) : null;
}

export function spell(kind, name) {
  const plain = !/[,|\p{C}]/u.test(name) && name === name.trim();
  return plain ? `${kind}=${name}` : JSON.stringify({ items: [{ [`${kind}s`]: [name] }] });
}

/** A whole query in the short form, or in JSON if it has a name that the short form cannot spell. */
export function spellQuery(query) {
  const items = (query.items ?? []).map(({ types, tags }) =>
    [...(types ?? []).map(type => spell("type", type)), ...(tags ?? []).map(tag => spell("tag", tag))]);
  if (!items.length || items.some(terms => !terms.length)) return "*";
  return items.flat().some(term => term.startsWith("{")) ? JSON.stringify(query) : items.map(terms => terms.join(", ")).join(" | ");
}

/** The tag, if the query asks for all of one tag's events and nothing else. */
export function loneTag({ items }) {
  return items?.length === 1 && items[0]?.tags?.length === 1 && !items[0].types?.length ? items[0].tags[0] : undefined;
}

function parseItem(text) {
  const item = { types: [], tags: [] };
  for (const term of text.split(",")) {
    const [, kind = "tag", name] = TERM.exec(term.trim());
    if (name === "") throw new Error("A name is missing. Write, for example: type=SeatSold, tag=show:7 | fan:ada");
    item[`${kind}s`].push(name);
  }
  return item;
}
