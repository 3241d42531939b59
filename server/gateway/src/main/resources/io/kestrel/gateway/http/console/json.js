// Lays out and colours JSON from its own text. Parsing it and printing it again would round long numbers, reorder names
// and drop repeated ones, and so show something that is not in the log.

import { element, visibly } from "./dom.js";

const LONGEST_CHARACTERS = 100_000;
const DEEPEST_INDENT = 16;
const TOKENS = /"(?:[^"\\]|\\.)*"|[{}[\]:,]|[^\s{}[\]:,"]+/g;

/** The text as JSON, ready for the page. Null if it is something else, or so long that the page would stall. */
export function jsonNodes(text) {
  if (text.length > LONGEST_CHARACTERS || !isJson(text)) return null;
  const tokens = text.match(TOKENS);
  const nodes = document.createDocumentFragment();
  let depth = 0;
  const newLine = () => `\n${"  ".repeat(Math.min(depth, DEEPEST_INDENT))}`;
  tokens.forEach((token, i) => {
    if (opens(token)) {
      depth++;
      nodes.append(closes(tokens[i + 1]) ? token : token + newLine());
    } else if (closes(token)) {
      depth--;
      nodes.append(opens(tokens[i - 1]) ? token : newLine() + token);
    } else if (token === ",") nodes.append(token + newLine());
    else if (token === ":") nodes.append(": ");
    else nodes.append(element("span", { class: kindOf(token, tokens[i + 1]) }, visibly(token)));
  });
  return nodes;
}

const opens = token => token === "{" || token === "[";

const closes = token => token === "}" || token === "]";

const kindOf = (token, next) => next === ":" ? "json-name" : token.startsWith('"') ? "json-string" : "json-literal";

function isJson(text) {
  try {
    JSON.parse(text);
    return true;
  } catch {
    return false;
  }
}
