// Asks the operator's API which node owns an object. That doesn't wake the object.

import { readFileSync } from "node:fs";

const TIMEOUT_MS = 4000;

export class Owners {
  #token;

  constructor(clusterFile) {
    this.#token = JSON.parse(readFileSync(clusterFile, "utf8")).api_token;
  }

  async #ask(admin, path, body) {
    const headers = { authorization: `Bearer ${this.#token}`, "content-type": "application/json" };
    const options = { method: body ? "POST" : "GET", headers, body: JSON.stringify(body), signal: AbortSignal.timeout(TIMEOUT_MS) };
    return (await fetch(`http://${admin}/client/v4/operator/${path}`, options)).json();
  }

  async namespace(admin, tenant, namespace) {
    return (await this.#ask(admin, "data/resolve", { tenant, namespace })).result.id;
  }

  /** Gives `owner` and `epoch` if the owner confirms it, only `owner` if the map names one that doesn't answer, or neither. */
  async locate(admin, namespace, id) {
    const { result, errors } = await this.#ask(admin, `objects/${namespace}/${id}`).catch(() => ({}));
    return result ? { owner: result.node, epoch: result.epoch } : { owner: / is on (\S+): /.exec(errors?.[0]?.message)?.[1] };
  }
}
