// The `send_email` binding.

import { outgoing, receipt } from "../../../workerd/glue/mail/outgoing.js";

/** @param {{ node: Fetcher }} arguments */
export function make({ node }) {
  return new (class SendEmail {
    /** @param {unknown} message */
    async send(message) {
      const answer = await node.fetch("http://node/", { method: "POST", body: JSON.stringify(await outgoing(message)) });
      return receipt(await answer.json());
    }
  })();
}
