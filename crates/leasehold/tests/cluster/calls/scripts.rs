//! Service-worker scripts, which get the glue on their first line.

use leasehold_testbed::expected_failure;

use super::*;

pub fn classic(name: &str, code: &str) -> Script {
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

const ECHO: &str = "export default { fetch: async (request) => new Response(await request.text()) }";

fn with_echo(script: Script) -> Script {
    script.binding(json!({ "type": "service", "name": "ECHO", "service": "echo" }))
}

#[tokio::test]
async fn a_script_may_declare_the_name_of_any_built_in() {
    let cluster = Cluster::start(1).await;
    cluster.deploy(Script::new("echo", ECHO)).await;
    let of_workerd = "AbortController FixedLengthStream Headers IdentityTransformStream ReadableStream Request Response \
        TextDecoder TextEncoder URL setTimeout";
    let of_the_language = "Array ArrayBuffer Date Error Function JSON Map Math Number Object Promise Proxy Reflect Set \
        Symbol TypeError Uint8Array WeakMap globalThis";
    let all = format!("{of_workerd} {of_the_language}");
    let declarations = [
        (&*all, "const NAME = 1;", "number"),
        (&*all, "var NAME = 1;", "number"),
        (of_workerd, "function NAME() {}", "function"),
        ("Request Cloudflare", "function NAME() {}", "function"),
    ];
    for (index, (names, declaration, kind)) in declarations.into_iter().enumerate() {
        let code = String::from_iter(names.split_whitespace().map(|name| declaration.replace("NAME", name)))
            + "addEventListener('fetch', (event) => event.respondWith((async () => {
                const { body } = await ECHO.fetch('http://echo/', { method: 'PUT', body: `${typeof Request} ${'text' in (Request.prototype ?? {})}` });
                return ECHO.fetch('http://echo/', { method: 'PUT', body });
            })()));";
        let app = cluster.deploy(with_echo(classic(&format!("classic{index}"), &code))).await;
        assert_eq!(app.get_when_served("/").await.text(), format!("{kind} false"), "{declaration}");
    }
}

/// Such a declaration would replace the language's own before any glue could run.
#[tokio::test]
async fn a_script_may_declare_a_function_named_map() {
    let cluster = Cluster::start(1).await;
    cluster.deploy(Script::new("echo", ECHO)).await;
    let code = "function Map() { return 'echoed' }
        const echo = async () => ECHO.fetch('http://echo/', { method: 'PUT', body: Map() });
        addEventListener('fetch', (event) => event.respondWith(echo().catch((error) => new Response(`${error}`))));";
    for (index, start) in
        ["", "'use strict';\n", "function Promise() {}\nfunction Date() {}\n"].iter().enumerate()
    {
        let app =
            cluster.deploy(with_echo(classic(&format!("classic{index}"), &format!("{start}{code}")))).await;
        assert_eq!(app.get_when_served("/").await.text(), "echoed", "{start}");
    }
}

/// A script can't ask which request is running, and so can't find that request's connection. Only a `fetch` that
/// is not plain needs one, hence the option.
#[tokio::test]
async fn a_scripts_requests_that_overlap_keep_to_one_connection_each() {
    let cluster = Cluster::start(1).await;
    cluster.deploy(Script::new("echo", ECHO)).await;
    let code = "async function answer(event) {
            for (let i = 0; i < 100; i++) await (await ECHO.fetch('http://echo/', { signal: null })).text();
            event.waitUntil(scheduler.wait(30_000));
            return new Response();
        }
        addEventListener('fetch', (event) => event.respondWith(answer(event)));";
    let app = cluster.deploy(with_echo(classic("classic", code))).await;
    app.get_when_served("/").await;
    let node = cluster.node(0).process;
    let before = node.descriptors();
    join_all((0..10).map(|_| app.get("/"))).await.into_iter().for_each(|reply| drop(reply.ok()));
    let during = node.descriptors();
    let are_few = async { assert!(during < before + 150, "they piled up, from {before} to {during}") };
    expected_failure("piled up", are_few).await;
}
