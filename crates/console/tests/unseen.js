// One function never answers, and another answers well while its alarm fails.

import { inConsole } from "./open.js";

await inConsole(async ({ page, see, signIn, cause, settings: { token } }) => {
  await signIn(token);
  await see('#functions tr[data-name="dev/hung"] td:nth-child(2) .bad', /\d/);
  await see('#functions tr[data-name="dev/bell"] td:nth-child(3) .bad', /\d/);

  await page.locator("#nodes").selectText();
  await cause("kill node1");
  await see('#nodes tr[data-name="node1"] .pill', "dead");
});
