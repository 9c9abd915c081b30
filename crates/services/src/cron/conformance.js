// A function can't see its schedule. The test finds the schedule's object in the bucket.
export const write = () => {};
