/**
 * `JSON.stringify`, except that it throws a TypeError where that would drop something, or write null in its place. A
 * field that is `undefined` is left out, since it is read back the same.
 */
export function wholeJson(data: unknown): string {
  const paths = new Map<object, string>();
  return JSON.stringify(data, function (this: Record<string, unknown>, key: string, value: unknown) {
    const parent = paths.get(this);
    const inArray = Array.isArray(this);
    const path = parent === undefined ? "data" : inArray ? `${parent}[${key}]` : `${parent}.${key}`;
    // `value` is what `toJSON` has made of the original, if it has that.
    const original = this[key];
    if (original === undefined && !inArray) return undefined;
    const fault = faultBehindToJson(original, value) ?? faultOf(value);
    if (fault) throw new TypeError(`${path} is ${fault}, which JSON cannot hold. Convert it first.`);
    if (typeof value === "object" && value !== null) paths.set(value, path);
    return value;
  });
}

/** An application's own `toJSON` says what is to be stored. A built-in one knows nothing of fields that were added. */
function faultBehindToJson(original: unknown, value: unknown): string | undefined {
  if (original instanceof Date && value === null) return "an invalid Date";
  const builtIn = [Date, URL].find((kind) => original instanceof kind && original.toJSON === kind.prototype.toJSON);
  return builtIn && Object.keys(original as object).length > 0 ? `a ${builtIn.name} with named fields` : undefined;
}

function faultOf(value: unknown): string | undefined {
  if (value === null || typeof value === "string" || typeof value === "boolean") return undefined;
  if (typeof value === "number") return Number.isFinite(value) ? undefined : String(value);
  if (value === undefined) return "undefined";
  if (typeof value !== "object") return `a ${typeof value}`;
  if (hasSymbolKeys(value)) return "an object with a symbol as a key";
  if (Array.isArray(value)) {
    if (!Object.keys(value).every((key) => /^(0|[1-9]\d{0,8})$/.test(key))) return "an array with named fields";
    return hasMethods(value) ? `an array of the class ${value.constructor.name}, with no toJSON` : undefined;
  }
  return showsAllItHolds(value) ? undefined : `an instance of ${value.constructor?.name || "a class"} with no toJSON`;
}

/**
 * Whether its own fields are all that there is to it. That is so for a plain object, and for an instance of a class that
 * has nothing but fields. Behind a method or a getter there may be private ones, as in a Map.
 */
export function showsAllItHolds(value: object): boolean {
  if (Object.prototype.toString.call(value) !== "[object Object]" || hasSymbolKeys(value)) return false;
  return !hasMethods(value);
}

/** Beside those of every object or array. */
function hasMethods(value: object): boolean {
  for (let parent = Object.getPrototypeOf(value); parent !== null; parent = Object.getPrototypeOf(parent)) {
    // Each realm has an Object.prototype and an Array.prototype of its own, and some test runners use several.
    if (Object.hasOwn(parent, "isPrototypeOf") || Array.isArray(parent)) break;
    if (Reflect.ownKeys(parent).some((key) => key !== "constructor")) return true;
  }
  return false;
}

function hasSymbolKeys(value: object): boolean {
  return Object.getOwnPropertySymbols(value).some((key) => Object.prototype.propertyIsEnumerable.call(value, key));
}
