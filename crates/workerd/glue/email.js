// What `cloudflare:email` exports. Cloudflare supplies it and stock workerd doesn't, so without it a library that
// imports that module can't start, even in a function that sends no mail. No binding here can send one.

class EmailMessage {
  /**
   * @param {string} from
   * @param {string} to
   */
  constructor(from, to) {
    this.from = from;
    this.to = to;
  }
}

export default { EmailMessage };
