//! The functions that the workloads call, ready to upload.

use include_dir::{Dir, include_dir};
use serde_json::{Value, json};

use crate::Script;

static TICKETS: Dir = include_dir!("$CARGO_MANIFEST_DIR/../../examples/tickets/src");
static BIG_SALE: Dir = include_dir!("$CARGO_MANIFEST_DIR/../../examples/tickets/big-sale/src");

/// What [`big_sale`] has as `SALE_SECRET`, as in its `.dev.vars`.
pub const SALE_SECRET: &str = "only-for-trials";

fn files(folder: &'static Dir) -> impl Iterator<Item = (&'static str, &'static str)> {
    folder.files().filter_map(|file| Some((file.path().to_str()?, file.contents_utf8()?)))
}

/// `examples/tickets`, for the on-sale.
pub fn tickets(name: &str) -> Script {
    let (main, others): (Vec<_>, Vec<_>) = files(&TICKETS).partition(|(path, _)| *path == "index.js");
    let script =
        others.iter().fold(Script::new(name, main[0].1), |script, (path, text)| script.module(path, text));
    script.object("SEAT_MAPS", "SeatMap").object("CARTS", "Cart").var("HOLD_SECONDS", 120)
}

/// `examples/tickets/big-sale`, for one event.
pub fn big_sale(name: &str) -> Script {
    let main = "big-sale/src/index.js";
    let mut script = Script::new(name, "").set("main_module", json!(main));
    let within = |prefix: &'static str, folder| {
        files(folder).map(move |(path, text)| (format!("{prefix}/{path}"), text.to_owned()))
    };
    script.modules = within("big-sale/src", &BIG_SALE).chain(within("src", &TICKETS)).collect();
    script
        .object("SEAT_MAPS", "Block")
        .object("CARTS", "Cart")
        .object("BOARDS", "Board")
        .object("ROOMS", "Room")
        .var("HOLD_SECONDS", 120)
        .binding(json!({"type": "secret_text", "name": "SALE_SECRET", "text": SALE_SECRET}))
        .set("cache_options", json!({"enabled": true}))
}

/// `testing/check/app`, for counters and registers.
pub fn probes(name: &str) -> Script {
    Script::new(name, include_str!("../app/index.js"))
        .object("COUNTERS", "Counter")
        .object("REGISTERS", "Register")
}

/// The ticket shop with 1 MB of library code in its bundle, which is loaded and never called.
pub fn heavy_tickets(name: &str) -> Script {
    let mut library = String::from("globalThis.library = [\n");
    while library.len() < 1_000_000 {
        let [field, limit] = rand::random::<[u32; 2]>();
        library += &format!(
            "(items, options = {{}}) => items.filter((item) => item.f{field:x} > (options.limit ?? {limit}))\
             .map((item, index) => ({{ ...item, label: `{limit:x}-${{index}}` }})),\n"
        );
    }
    let mut script = tickets(name).module("library.js", &(library + "];\n"));
    script.modules[0].1.insert_str(0, "import \"./library.js\";\n");
    script
}

/// For the chat.
pub fn chat(name: &str) -> Script {
    Script::new(name, include_str!("../app/chat.js")).object("ROOMS", "Room")
}

/// For counters, kept in this D1 database and this KV namespace.
pub fn orders(name: &str, database: &Value, namespace: &Value) -> Script {
    Script::new(name, include_str!("../app/orders.js"))
        .binding(json!({"type": "d1", "name": "DB", "id": database}))
        .binding(json!({"type": "kv_namespace", "name": "ORDERS", "namespace_id": namespace}))
}
