// It keeps nothing, so there is nothing to read.
export const write = (env) => env.IT.info(new Blob(["<svg/>"]).stream());
