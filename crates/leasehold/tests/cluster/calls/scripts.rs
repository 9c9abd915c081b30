//! Service-worker scripts, which get the glue on their first line.

use super::*;

fn classic(name: &str, code: &str) -> Script {
    Script::new(name, code).set("main_module", json!(null)).set("body_part", json!("index.js"))
}

#[tokio::test]
async fn a_script_keeps_its_shebang_its_strictness_and_its_line_numbers() {
    let cluster = Cluster::start(1).await;
    let starts = [
        ("#!/usr/bin/env node\n", false),
        ("#!/usr/bin/env node\n'use strict';", true),
        ("/* A licence */ // and a note\n\"use strict\";", true),
        ("'use client';\n'use strict';", true),
        ("'use strict'.length;\n", false),
    ];
    for (index, (start, is_strict)) in starts.into_iter().enumerate() {
        // The check at a deploy runs it too, and must agree.
        let code = format!(
            r"{start} const line = /:(\d+):/.exec(new Error().stack)[1];
            if ((function () {{ return !this }})() !== {is_strict}) throw new Error('the wrong mode');
            addEventListener('fetch', (event) => event.respondWith(new Response(line)));"
        );
        let app = cluster.deploy(classic(&format!("classic{index}"), &code)).await;
        assert_eq!(app.get_when_served("/").await.text(), "2", "{start}");
    }
}
