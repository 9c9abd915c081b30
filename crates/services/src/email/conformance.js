// Only the operator's relay sees a message, so there is nothing to read. With no grant, none may be sent.
export async function write(env, mark) {
  const refusal = await env.IT.send({ from: "shop@example.com", to: "ann@example.org", subject: mark, text: mark }).catch((error) => error);
  if (refusal.code !== "E_SENDER_NOT_VERIFIED") throw new Error(`It was not refused: ${refusal.message}`);
}
