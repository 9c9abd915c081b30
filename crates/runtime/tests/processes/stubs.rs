//! The call path's glue, as far as it can be seen without a node.

use leasehold_model::{
    NamespaceId,
    version::{Binding, Class, Code, Version},
};

use crate::bench::Bench;

const OWN: NamespaceId = NamespaceId([1; 16]);
const FOREIGN: NamespaceId = NamespaceId([2; 16]);

fn with_class(mut version: Version) -> Version {
    version.classes.insert("Room".into(), Class { namespace: OWN, sql: true });
    version
}

#[tokio::test]
async fn the_glue_leaves_no_trace_in_env() {
    let bench = Bench::new().await;
    let code = "export class Room {}
        export default { fetch: (_, env) => Response.json([Reflect.ownKeys(env), `${env.ROOMS}`]) }";
    let mut bound = with_class(bench.script(code));
    bound.bindings.insert("ROOMS".into(), Binding::DurableObject(OWN));
    assert_eq!(
        bench.get(bench.deploy(bound).await, "/").await,
        r#"[["ROOMS"],"[object DurableObjectNamespace]"]"#
    );
}

#[tokio::test]
async fn nor_in_the_exports_that_the_first_request_sees() {
    let bench = Bench::new().await;
    let version =
        bench.script("export default { fetch: (_, __, ctx) => Response.json(Object.keys(ctx.exports)) }");
    assert_eq!(bench.get(bench.deploy(version).await, "/").await, r#"["default"]"#);
}

#[tokio::test]
async fn a_service_worker_gets_stubs_for_another_functions_class() {
    let bench = Bench::new().await;
    let code = "addEventListener('fetch', (event) => {
        const stub = ROOMS.jurisdiction('eu').getByName('lobby');
        event.respondWith(Response.json([stub.name, stub.id.jurisdiction]));
    })";
    let mut version = bench.version(Code::ServiceWorker(code.into()));
    version.bindings.insert("ROOMS".into(), Binding::DurableObject(FOREIGN));
    assert_eq!(bench.get(bench.deploy(version).await, "/").await, r#"["lobby","eu"]"#);
}

/// The backend of these tests hangs up on every stub, so only a local instance could answer.
#[tokio::test]
async fn no_way_to_a_namespace_starts_an_object_in_the_calling_process() {
    let bench = Bench::new().await;
    let code = "import { DurableObject, env as imported } from 'cloudflare:workers';
        let started = 0;
        export class Room extends DurableObject {
          constructor(ctx, env) { super(ctx, env); started++; }
          fetch() { return new Response(); }
          ping() {}
        }
        export default { async fetch(_, env, ctx) {
          const calls = [env.ROOMS, imported.ROOMS, ctx.exports.Room, env.ROOMS.jurisdiction()]
            .flatMap((rooms) => [rooms.getByName('a'), rooms.get(rooms.newUniqueId())])
            .flatMap((stub) => [stub.fetch('http://room/'), stub.ping()]);
          const outcomes = await Promise.allSettled(calls);
          return Response.json([started, outcomes.filter((it) => it.reason?.retryable).length]);
        } }";
    let mut version = with_class(bench.script(code));
    version.bindings.insert("ROOMS".into(), Binding::DurableObject(OWN));
    assert_eq!(bench.get(bench.deploy(version).await, "/").await, "[0,16]");
}
