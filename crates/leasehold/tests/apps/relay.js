// An SMTP server that needs STARTTLS and a password, and writes each message to a numbered file. It sends nothing on.

import { readFileSync, writeFileSync } from "node:fs";
import { text } from "node:stream/consumers";
import { SMTPServer } from "smtp-server";

const [host, port] = process.argv[2].split(":");
let count = 0;
const seen = new Set();

function refusal(address) {
  if (address.startsWith("nobody@")) return new Error("No such user");
  const isBusy = address.startsWith("busy@") || (address.startsWith("greylisted@") && !seen.has(address));
  seen.add(address);
  return isBusy ? Object.assign(new Error("Try later"), { responseCode: 450 }) : null;
}

new SMTPServer({
  cert: readFileSync("certificate.pem"),
  key: readFileSync("key.pem"),
  disableReverseLookup: true,
  onAuth: ({ username, password }, _, done) => done(null, { user: password === "open sesame" && username }),
  onRcptTo: ({ address }, _, done) => done(refusal(address)),
  async onData(stream, { envelope }, done) {
    const addresses = [envelope.mailFrom, ...envelope.rcptTo].map((it) => it.address);
    const message = await text(stream);
    writeFileSync(`${count++}.json`, JSON.stringify([addresses, message]));
    done();
  },
})
  .on("error", console.error)
  .listen(port, host, () => writeFileSync("ready.json", "{}"));
