// Many clients of one room. Arguments: its URL, and how many. It prints a line at each step.

const [url, count] = [process.argv[2], Number(process.argv[3])];
const next = (socket, event) =>
  new Promise((resolve, reject) => {
    socket.addEventListener(event, resolve, { once: true });
    socket.onclose = ({ code }) => reject(new Error(`a socket closed with ${code} before its ${event}`));
  });

const sockets = [];
while (sockets.length < count) {
  const some = Array.from({ length: Math.min(50, count - sockets.length) }, () => new WebSocket(url));
  await Promise.all(some.map((socket) => next(socket, "open")));
  sockets.push(...some);
}
console.log("joined");
const heard = await Promise.all(sockets.map((socket) => next(socket, "message")));
console.log(`heard ${[...new Set(heard.map(({ data }) => data))].join()}`);

// The room counts its sockets for each answer, so only some speak.
const speakers = sockets.filter((_, index) => index % 500 === 499);
for (const socket of speakers) socket.send("about");
const answers = await Promise.all(speakers.map((socket) => next(socket, "message")));
console.log(`answered ${answers.filter(({ data }) => JSON.parse(data).name === "stadium").length}`);
process.exit();
