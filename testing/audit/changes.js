// Changes the catalog in every way that promises something once it has returned. Each change has a subject of its own, so
// that all of them can meet one fault.

import { readFileSync } from "node:fs";

const CODE = readFileSync(new URL("worker/subject.js", import.meta.url), "utf8");
const TIMEOUT_MS = 60_000;

/** The subjects whose objects must serve throughout, on the newest code. */
export const OPEN = ["deploy", "secret", "rollback", "rename", "transfer"].map((subject) => ({ subject, host: "front.changed.localhost", store: "kept" }));
/** Those whose objects a change shuts off, until it is undone. A deleted class comes back empty, so it is not judged as a log. */
export const CLOSABLE = [
  { subject: "suspend", host: "suspend.suspended.localhost", store: "kept", closable: true },
  { subject: "delete", host: "delete.changed.localhost", store: "doomed", closable: true },
];

const binding = (name, class_name, script_name) => ({ type: "durable_object_namespace", name, class_name, script_name });
const variable = (text, type = "plain_text") => ({ type, name: "VERSION", text: String(text) });

export class Catalog {
  #operator;
  #accounts = {};
  /** By function: the tag of its last migration. */
  #tags = {};
  #round = 0;
  /** The two versions that the rollback goes between, and the token that is to be revoked. */
  #versions = [];
  token;
  /** The admin address that requests go to. */
  admin;

  constructor(clusterFile) {
    const { api_url, api_token } = JSON.parse(readFileSync(clusterFile, "utf8"));
    [this.admin, this.#operator] = [new URL(api_url).host, api_token];
  }

  async #ask(method, path, body, token = this.#operator) {
    const isJson = body && !(body instanceof FormData);
    const headers = { authorization: `Bearer ${token}`, connection: "close", ...(isJson && { "content-type": "application/json" }) };
    const response = await fetch(`http://${this.admin}/client/v4${path}`, { method, headers, body: isJson ? JSON.stringify(body) : body, signal: AbortSignal.timeout(TIMEOUT_MS) });
    if (!response.ok) throw new Error(`${method} ${path}: ${response.status} ${await response.text()}`);
    return (await response.json()).result;
  }

  #script(method, name, path, body, tenant = "changed") {
    const { account_id, token } = this.#accounts[tenant];
    return this.#ask(method, `/accounts/${account_id}/workers/scripts/${name}${path}`, body, token);
  }

  /** Deploys a function that exports the log as the class `as`, after the migration `step`. */
  async #upload(name, { as = "Log", step, bindings = [], tenant }) {
    const [form, migrations] = [new FormData(), step && { old_tag: this.#tags[name], new_tag: crypto.randomUUID(), steps: [step] }];
    form.set("metadata", JSON.stringify({ main_module: "main.js", compatibility_date: "2026-04-01", bindings, migrations }));
    const modules = { "main.js": `export { default${as ? `, Log as ${as}` : ""} } from "./subject.js";`, "subject.js": CODE };
    for (const [file, text] of Object.entries(modules)) form.set(file, new Blob([text], { type: "application/javascript+module" }), file);
    const { deployment_id } = await this.#script("PUT", name, "", form, tenant);
    if (step) this.#tags[name] = migrations.new_tag;
    return deployment_id;
  }

  #create(name, bindings, tenant) {
    return this.#upload(name, { step: { new_sqlite_classes: ["Log"] }, bindings, tenant });
  }

  #mint = async () => (this.token = await this.#ask("POST", "/operator/tenants/changed/tokens"));
  #suspend = (suspended) => this.#ask("PATCH", "/operator/tenants/suspended", { suspended });
  #createDoomed = () => this.#create("delete", [binding("delete", "Log")]);

  async prepare() {
    for (const name of ["changed", "suspended"]) this.#accounts[name] = await this.#ask("POST", "/operator/tenants", { name });
    for (const name of ["deploy", "rename", "transfer"]) await this.#create(name, [variable(0)]);
    await this.#create("secret", [variable(0, "secret_text")]);
    this.#versions = [await this.#create("rollback", [variable(0)]), await this.#upload("rollback", { bindings: [variable(1)] })];
    await this.#upload("front", { bindings: OPEN.map(({ subject }) => binding(subject, "Log", subject)) });
    await Promise.all([this.#create("suspend", [binding("suspend", "Log")], "suspended"), this.#createDoomed(), this.#mint()]);
    for (const [name, tenant] of [["front"], ["delete"], ["suspend", "suspended"]]) await this.#script("POST", name, "/subdomain", { enabled: true }, tenant);
  }

  /** By subject: how to `make` the next change, and either the `version` that its objects then run or how to `undo` it. */
  next() {
    const [before, version] = [this.#round || "", ++this.#round];
    const [bindings, other] = [[variable(version)], (version + 1) % 2];
    return {
      deploy: { version, make: () => this.#upload("deploy", { bindings }) },
      secret: { version, make: () => this.#script("PUT", "secret", "/secrets", variable(version, "secret_text")) },
      rollback: { version: other, make: () => this.#script("POST", "rollback", "/deployments", { versions: [{ version_id: this.#versions[other], percentage: 100 }] }) },
      rename: { version, make: () => this.#upload("rename", { as: `Log${version}`, step: { renamed_classes: [{ from: `Log${before}`, to: `Log${version}` }] }, bindings }) },
      transfer: { version, make: () => this.#upload(`transfer${version}`, { step: { transferred_classes: [{ from: "Log", from_script: `transfer${before}`, to: "Log" }] }, bindings }) },
      suspend: { make: () => this.#suspend(true), undo: () => this.#suspend(false) },
      delete: { make: () => this.#upload("delete", { as: "", step: { deleted_classes: ["Log"] } }), undo: this.#createDoomed },
      revoke: { make: () => this.#ask("DELETE", `/operator/tenants/changed/tokens/${this.token.id}`), undo: this.#mint },
    };
  }
}

/** Whether a node lets a token list its account's functions. */
export function accepts(admin, { account_id, token }) {
  const options = { headers: { authorization: `Bearer ${token}`, connection: "close" }, signal: AbortSignal.timeout(TIMEOUT_MS) };
  return fetch(`http://${admin}/client/v4/accounts/${account_id}/workers/scripts`, options).then((response) => response.text().then(() => response.ok)).catch(() => false);
}
