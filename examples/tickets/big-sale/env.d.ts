interface SaleEnv extends Env {
  SEAT_MAPS: DurableObjectNamespace<import("./src/block.js").Block>;
  BOARDS: DurableObjectNamespace<import("./src/board.js").Board>;
  ROOMS: DurableObjectNamespace<import("./src/room.js").Room>;
  /** Opens sales, and signs passes. */
  SALE_SECRET: string;
}
