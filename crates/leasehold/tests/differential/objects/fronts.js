// A facet's streams are behind the glue's fronts.

import { outcome } from "../runner.js";
import { chunks, digest, inFacet, until } from "./classes.js";

const OWN_READERS = {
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
