// Every node is well, and a function hides that its object can't be read.

import { inConsole } from "./open.js";

await inConsole(async ({ see, signIn, settings: { token } }) => {
  await signIn(token);
  await see("#health.bad", "to read an object's state");
});
