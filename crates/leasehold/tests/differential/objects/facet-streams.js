// A facet's streams, which the glue watches.

import { outcome, outcomes } from "../runner.js";
import { chunks, digest, inFacet, until } from "./classes.js";

// A library may keep these when it is loaded, before any facet has started.
const { getReader } = ReadableStream.prototype;
const { text } = Response.prototype;
const KeptReader = ReadableStreamDefaultReader;

const OWN_READERS = {
  keptMethod: (stream) => getReader.call(stream).read(),
  keptClass: (stream) => new KeptReader(stream).read(),
  keptBodyMethod: (stream) => text.call(new Response(stream)),
  keptByTransform: (stream) => Array.fromAsync(stream.pipeThrough(new TransformStream(), { preventCancel: true })),
  reader: async (stream) => {
    for (const reader = stream.getReader(); !(await reader.read()).done; );
  },
  constructed: (stream) => new ReadableStreamDefaultReader(stream).read(),
  keptByIterator: (stream) => Array.fromAsync(stream.values({ preventCancel: true })),
  keptByPipe: (stream) => stream.pipeTo(new WritableStream(), { preventCancel: true }),
  copiedRequest: (body) => new Request(new Request("https://any.example/", { method: "POST", body })).text(),
  iterator: (stream) => Array.fromAsync(stream),
  body: (stream) => new Response(stream).text(),
  clone: (stream) => new Response(stream).clone().text(),
  pipe: (stream) => stream.pipeThrough(new TransformStream()).pipeTo(new WritableStream()),
  branches: (stream) => Promise.all(stream.tee().map((it) => Array.fromAsync(it))),
};

/** Its chunks, and its end, come after each of many short delays. */
function uneven(seed) {
  const random = (limit) => (seed = (seed * 48271) % 2147483647) % limit;
  const pause = async () => {
    for (let steps = random(20); steps > 0; steps--) await undefined;
    if (random(8) === 0) await scheduler.wait(0);
  };
  const fill = async (controller) => {
    for (let left = random(12); await pause(), left > 0; left--) controller.enqueue(Uint8Array.of(left));
    controller.close();
  };
  return new ReadableStream({ type: seed % 3 ? undefined : "bytes", start: (controller) => void fill(controller) });
}

export default {
  readingAnOwnStreamSplitsNoTurn: inFacet(async () => {
    const finished = [];
    for (const [name, read] of Object.entries(OWN_READERS)) {
      read(ReadableStream.from([Uint8Array.of(1), Uint8Array.of(2)])).then(() => finished.push(name));
    }
    // Microtasks never outlast their turn.
    for (let step = 0; step < 2000; step++) await undefined;
    return finished.toSorted();
  }),
  aKeptGetReaderGetsChunksAsTheyAre: inFacet(() => getReader.call(ReadableStream.from([Float64Array.of(0.5)])).read()),
  pipesThatKeepTheirSource: inFacet(() => {
    const pipe = (pair, signal) => async () => Array.fromAsync(ReadableStream.from([1, "two"]).pipeThrough(pair, { preventCancel: true, signal }));
    const locked = new TransformStream();
    locked.writable.getWriter();
    const pairs = [new TransformStream(), locked, { readable: new ReadableStream() }, { writable: new WritableStream() }, undefined];
    const signals = [AbortSignal.abort("early"), "no signal"];
    return outcomes([...pairs.map((it) => pipe(it)), ...signals.map((it) => pipe(new TransformStream(), it))]);
  }),
  pipesThatASignalStops: inFacet(() => {
    const pipe = (behaviour, options) => async () => {
      const [stopper, seen] = [new AbortController(), []];
      const stream = ReadableStream.from([1, 2, 3]);
      const end = new WritableStream({
        write: (chunk) => (seen.push(chunk), behaviour.write?.(stopper)),
        close: () => void seen.push("closed"),
        abort: (reason) => (seen.push(reason), behaviour.abort?.()),
      });
      const piped = await outcome(() => stream.pipeTo(end, { ...options, preventCancel: true, signal: stopper.signal }));
      return [piped, seen, stream.locked, end.locked];
    };
    const [write, fail] = [(stopper) => stopper.abort("stopped"), () => Promise.reject("failed")];
    const behaviours = [{}, { write }, { write, abort: fail }, { write: fail }];
    return outcomes(behaviours.flatMap((it) => [pipe(it), pipe(it, { preventAbort: true }), pipe(it, { preventClose: true })]));
  }),
  aBranchKeepsItsChunksWhileTheOtherIsPumped: inFacet(async () => {
    const [own, pumped] = ReadableStream.from([Float64Array.of(0.5)]).tee();
    return Promise.all([Array.fromAsync(own), new Response(pumped.pipeThrough(new IdentityTransformStream())).bytes()]);
  }),
  chunksComeBeforeAnError: inFacet(async () => {
    const seen = [];
    const rows = function* () {
      for (let row = 0; row < 5; row++) yield Uint8Array.of(row);
      throw new Error("over");
    };
    const read = async () => {
      for await (const chunk of ReadableStream.from(rows()).pipeThrough(new IdentityTransformStream())) seen.push(...chunk);
    };
    return ["threw" in (await outcome(read)), seen];
  }),
  unevenStreams: inFacet(
    (_, seed) => uneven(seed),
    ({ act }) => Promise.all(Array.from({ length: 200 }, async (_, index) => new Response(await act(7919 * (index + 1))).bytes())),
  ),
  manyQueuedChunks: inFacet(
    () => ReadableStream.from(Array.from({ length: 20_000 }, (_, index) => Uint32Array.of(index))),
    async ({ act }) => digest(await act()),
  ),
  streamThatIsCancelled: inFacet(
    (self, isAsking) => {
      if (isAsking) return until(() => self.isCancelled);
      self.isCancelled = false;
      return new ReadableStream({ start: (controller) => controller.enqueue(Uint8Array.of(1)), cancel: () => (self.isCancelled = true) });
    },
    async ({ act }) => {
      const reader = (await act()).getReader();
      return [await reader.read(), await reader.cancel(), await act(true)];
    },
  ),
  streamWithAnExpectedLength: inFacet(
    () => new Response(new ReadableStream({ expectedLength: 1, start: (controller) => (controller.enqueue(Uint8Array.of(1)), controller.close()) })),
    async ({ fetch }) => {
      const response = await fetch();
      return [response.headers.get("content-length"), await response.bytes()];
    },
  ),
  streamsKeepTheirClasses: inFacet(async () => {
    class Own extends ReadableStream {}
    const transform = new TransformStream();
    const { value } = await chunks(3, 4).getReader({ mode: "byob" }).readAtLeast(6, new Uint8Array(6));
    return [new Own() instanceof Own, chunks(1, 1).constructor === ReadableStream, new Response().constructor === Response, transform.readable === transform.readable, value];
  }),
};
