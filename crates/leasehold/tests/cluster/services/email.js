import { EmailMessage } from "cloudflare:email";

const FROM = "shop@example.com";
const attempt = (work) => work.catch(({ code, message }) => ({ code, message }));

export default {
  async fetch(request, env) {
    const { binding = "ANY", raw, bytes, ...fields } = await request.json();
    if (bytes) fields.attachments = [{ filename: "tické.pdf", type: "application/pdf", content: new Uint8Array(bytes).fill(255) }];
    return Response.json(await attempt(env[binding].send(raw ? new EmailMessage(fields.from, fields.to, raw) : fields)));
  },

  async email(message, env, ctx) {
    switch (message.headers.get("subject")) {
      case "measure": {
        const text = await new Response(message.raw).text();
        return message.setReject(`${message.from} ${message.to} ${message.rawSize} ${text.length}\r\n${JSON.stringify(text.slice(-9))}`);
      }
      case "forward":
        return message.forward("owner@example.net", new Headers({ "X-Seat": "7", From: "boss@example.org" }));
      case "misforward":
        return ctx.waitUntil(message.forward("nobody@example.org"));
      case "catch":
        return attempt(message.forward("nobody@example.org"));
      case "reply":
        return ctx.waitUntil(scheduler.wait(1200).then(() => message.reply({ from: FROM, subject: "Re", text: "Thanks" })));
      case "misreply": {
        const raw = `From: ${FROM}\nMessage-ID: <2@example.com>\nIn-Reply-To: <1@example.org>\n\nHello`;
        return message.setReject((await attempt(message.reply(new EmailMessage(FROM, "bob@example.net", raw)))).message);
      }
      case "stall":
        await env.ANY.send({ from: FROM, to: message.from, subject: "Stalling", text: "" });
        return scheduler.wait(80_000);
      default:
        throw new Error("No such subject");
    }
  },
};
