import { outcomes, suite } from "../runner.js";

const user = (env) => env.USER ?? env.USERS.get("user");
const withProps = (env) => env.WITH_PROPS ?? env.USERS.get("user", { props: { plan: ["a b"] } });
const seen = async (response) => [response.status, response.headers.get("seen"), await response.text()];

export default suite({
  fetch: ({ env }) => user(env).fetch("https://shop.example/a//b?c", { headers: { a: "b" } }).then(seen),
  post: ({ env }) => user(env).fetch(new Request("http://user/", { method: "POST", body: "é" })).then(seen),
  async largeBody({ env }) {
    const response = await user(env).fetch("http://user/", { method: "PUT", body: new Uint8Array(3e6) });
    return (await response.arrayBuffer()).byteLength;
  },
  redirects: ({ env }) => Promise.all(["follow", "manual"].map((redirect) => user(env).fetch("http://user/moved", { redirect }).then(seen))),
  errors: ({ env }) => outcomes([() => user(env).fetch("http://user/throw"), () => user(env).missing()]),
  props: async ({ env }) => [await user(env).given(), await withProps(env).given()],
  callback: ({ env }) => user(env).double((n) => n * 2),
  passedOn: ({ env }) => user(env).ask(withProps(env)),
  async webSocket({ env }) {
    const { webSocket } = await user(env).fetch("http://user/", { headers: { upgrade: "websocket" } });
    webSocket.accept();
    webSocket.send("hello");
    const { data } = await new Promise((resolve) => webSocket.addEventListener("message", resolve));
    webSocket.close();
    return data;
  },
});
