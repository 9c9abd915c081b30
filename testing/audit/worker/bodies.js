// A body says which write made it and how long it is, so a reader can tell a torn or mixed one.

export function body(token, size) {
  const unit = `${token}:${size};`;
  return unit.repeat(Math.ceil(size / unit.length)).slice(0, Math.max(size, unit.length));
}

/** The token of the write that made `text`, or a token that no write has. */
export function author(text) {
  if (text == null) return null;
  const [token, size] = text.slice(0, text.indexOf(";")).split(":");
  return Number(size) < 2e7 && text === body(token, Number(size)) ? token : `torn ${text.length} ${text.slice(0, 60)}`;
}
