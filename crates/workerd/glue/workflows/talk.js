// A run's questions to its node. The request's body brings the answers, a line each, and the response's body takes the
// questions, each after its length. So a run needs one connection, however many of its steps wait.

/** The node may end a run that waits only once it has been quiet this long by its own account. A busy process is merely late. */
const QUIET_MS = 1000;

/**
 * When the node ends the run, no question is answered any more, and the response ends. workerd then drops the run's I/O.
 * @param {Request} request
 * @param {(isStopped: boolean) => void} [beforeEnd] It is told whether the node has stopped the run or gone away.
 */
export function talkThrough(request, beforeEnd) {
  const { readable, writable } = new IdentityTransformStream();
  const [writer, encoder, decoder] = [writable.getWriter(), new TextEncoder(), new TextDecoder()];
  /** @type {Map<number, (answer: any) => void>} */
  const open = new Map();
  let [asked, answered] = [0, 0];
  /** @type {any} */
  let quietTimer;

  /**
   * @param {number} number
   * @param {unknown} question
   */
  function send(number, question) {
    const frame = encoder.encode(`0000${JSON.stringify([number, question])}`);
    new DataView(frame.buffer).setUint32(0, frame.length - 4);
    writer.write(frame).catch(() => {});
  }

  function noteActivity() {
    clearTimeout(quietTimer);
    try {
      quietTimer = setTimeout(() => send(0, { quiet: answered }), QUIET_MS);
    } catch {
      // The program has used up its timers, so it is not quiet.
    }
  }

  async function listen() {
    const reader = /** @type {ReadableStream} */ (request.body).getReader();
    let [line, isStopped] = ["", false];
    for (let read; !(read = await reader.read()).done; ) {
      const [rest, ...starts] = decoder.decode(read.value, { stream: true }).split("\n");
      line += rest;
      for (const start of starts) {
        const [number, answer] = JSON.parse(line);
        if (answer === "stop") isStopped = true;
        open.get(number)?.(answer);
        open.delete(number);
        answered++;
        line = start;
      }
      noteActivity();
    }
    return isStopped;
  }
  listen().catch(() => true).then(beforeEnd).finally(() => writer.close()).catch(() => {});

  /**
   * @param {object | string} question An `Ask` of crates/services/src/workflow/asks.rs.
   * @returns {Promise<any>} An `Answer`.
   */
  function ask(question) {
    return new Promise((resolve) => {
      const put = () => {
        send(++asked, question);
        noteActivity();
        open.set(asked, (answer) => (answer === "again" ? put() : resolve(answer)));
      };
      put();
    });
  }
  return { ask, noteActivity, response: new Response(readable) };
}
