// What `cloudflare:email` exports. Cloudflare supplies it and stock workerd doesn't, so without it a library that
// imports that module can't start, even in a function that sends no mail.

class EmailMessage {
  #raw;

  /**
   * @param {string} from
   * @param {string} to
   * @param {ReadableStream | string} raw
   */
  constructor(from, to, raw) {
    this.from = from;
    this.to = to;
    this.#raw = raw;
  }

  get raw() {
    return new Response(this.#raw ?? "").body;
  }
}

export default { EmailMessage };
