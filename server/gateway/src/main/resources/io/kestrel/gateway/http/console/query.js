// Queries as on the command line, where a bare name is a tag. JSON serves for names that the short form cannot spell.

export function parseQuery(typed) {
  const text = typed.trim();
  if (text === "" || text === "*") return { items: [] };
  return text.startsWith("{") ? JSON.parse(text) : { items: text.split("|").map(parseItem) };
}

export function spell(kind, name) {
  const plain = !/[,|\p{C}]/u.test(name) && name === name.trim();
  return plain ? `${kind}=${name}` : JSON.stringify({ items: [{ [`${kind}s`]: [name] }] });
}

function parseItem(text) {
  const item = { types: [], tags: [] };
  for (const term of text.split(",")) {
    const [, kind = "tag", name] = /^(?:(type|tag)=)?(.*)$/s.exec(term.trim());
    if (name === "") throw new Error("A name is missing. Write, for example: type=SeatSold, tag=show:7 | fan:ada");
    item[`${kind}s`].push(name);
  }
  return item;
}
