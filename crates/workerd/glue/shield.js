// Gives the glue in front of a service-worker script the real built-ins. src/config/script.rs is the other end.
//
// The script's declarations take effect before its first line runs. A `const` or `class` hides a global's name. A `var` or
// `function` hides the property too, if that is inherited, as workerd's are. So this file names no global itself.

/**
 * Calls `run` with the global object, on which `names` have their own values for that long.
 * @param {any} scope
 * @param {string[]} names
 * @param {(scope: any) => void} run
 */
export function withBuiltIns(scope, names, run) {
  const { get, getOwnPropertyDescriptor, getPrototypeOf } = scope.Reflect;
  const inherited = getPrototypeOf(scope);
  const hidden = names.filter((name) => name in inherited && getOwnPropertyDescriptor(scope, name)?.writable);
  const declared = hidden.map((name) => scope[name]);
  for (const name of hidden) scope[name] = get(inherited, name, scope);
  run(scope);
  hidden.forEach((name, index) => (scope[name] = declared[index]));
}
