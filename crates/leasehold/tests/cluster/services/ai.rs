//! Workers AI, against a stand-in for the model's server that answers with what it was asked.

use axum::http::{HeaderMap, StatusCode};
use axum::{Json, Router, extract::Path, response::IntoResponse, routing::post};
use leasehold_testbed::{App, Fleet, Launch, Script, fails, own_ip, succeeds};
use serde_json::{Value, json};

const OLDER: &str = "@cf/meta/llama-3.1-8b-instruct";
const LATER: &str = "@cf/moonshotai/kimi-k2.5";
const CODE: &str = "export default {
  async fetch(request, env) {
    const [method, ...given] = await request.json();
    try {
      const result = await env.AI[method](...given);
      return Response.json(result instanceof ReadableStream ? await new Response(result).text() : result);
    } catch (error) {
      return Response.json({ thrown: String(error) });
    }
  }
}";

async fn model(Path(path): Path<String>, headers: HeaderMap, Json(body): Json<Value>) -> impl IntoResponse {
    let key = headers.get("authorization").map(|key| key.to_str().unwrap());
    let said = body["messages"][0]["content"].as_str().unwrap_or_default();
    if let Ok(status) = said.parse() {
        return (status, json!({ "error": { "message": "too long, for the key sesame" } }).to_string());
    }
    let call = json!({ "id": "1", "function": { "name": "hold", "arguments": r#"{"seat":7}"# } });
    let message = json!({ "content": json!([path, key, body]).to_string(), "tool_calls": [call] });
    let usage = json!({ "prompt_tokens": 9, "prompt_tokens_details": { "cached_tokens": 8 } });
    let chunk = |text| {
        format!("data: {}\r\n\r\n", json!({ "choices": [{ "delta": { "content": text } }], "usage": usage }))
    };
    let answer = match (body["stream"] == true, path.ends_with("embeddings")) {
        (true, _) => [
            ": ping\n\n",
            &chunk("Sold "),
            &chunk("out"),
            if said == "cut" { "" } else { "data: [DONE]\n\n" },
        ]
        .concat(),
        (_, true) => {
            json!({ "data": [{ "index": 1, "embedding": [2.5] }, { "index": 0, "embedding": [1.5] }] })
                .to_string()
        }
        _ => json!({ "model": "/srv/private.gguf", "choices": [{ "message": message }], "usage": usage })
            .to_string(),
    };
    (StatusCode::OK, answer)
}

async fn call(app: &App, call: Value) -> Value {
    app.post("/", call.to_string()).await.ok().json()
}

async fn assert_throws(app: &App, model: &str, inputs: Value, why: &str) {
    let answer = call(app, json!(["run", model, inputs])).await;
    assert!(answer["thrown"].as_str().is_some_and(|thrown| thrown.contains(why)), "{answer}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tenant_runs_the_models_that_are_mapped_and_granted() {
    let listener = tokio::net::TcpListener::bind((own_ip(), 0)).await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, Router::new().route("/{*path}", post(model))).into_future());
    let launch =
        Launch::direct().env("LEASEHOLD_AI_ENDPOINT", format!("{url}/v1/")).env("LEASEHOLD_AI_KEY", "sesame");
    let launch = launch.env("LEASEHOLD_AI_MODEL", format!("@cf/*=usual,{LATER}=large@{url}/other"));
    let fleet = Fleet::start_with(1, vec![launch]).await;
    let app = fleet.deploy(Script::new("clever", CODE).binding(json!({ "type": "ai", "name": "AI" }))).await;
    let run = async |model, inputs: Value| call(&app, json!(["run", model, inputs])).await;
    let hello = json!({ "prompt": "hello" });

    assert_throws(&app, "openai/gpt", hello.clone(), "--ai-endpoint URL --ai-model 'openai/gpt=MODEL'").await;
    assert_throws(&app, OLDER, hello.clone(), &format!("leasehold tenant ai grant dev '{OLDER}'")).await;
    fails(fleet.run(&["tenant", "ai", "grant", "dev", "*a"]).await, "must be a model's name");
    succeeds(fleet.run(&["tenant", "ai", "grant", "dev", "@cf/meta/*", LATER]).await, "Granted");
    succeeds(fleet.run(&["tenant", "ai", "list", "dev"]).await, LATER);
    assert_throws(&app, "@cf/google/gemma", hello.clone(), "not been granted").await;
    assert_eq!(call(&app, json!(["models", { "search": "kimi" }])).await[0]["name"], LATER);

    let (schema, function) = (json!({ "type": "array" }), json!({ "name": "hold" }));
    let inputs = json!({ "prompt": "hello", "seed": 7, "model": "other", "id_slot": 0, "tools": [function],
        "response_format": { "type": "json_schema", "json_schema": schema } });
    let sent = json!({ "model": "usual", "messages": [{ "role": "user", "content": "hello" }], "seed": 7,
        "tools": [{ "type": "function", "function": function }],
        "response_format": { "type": "json_schema", "json_schema": { "name": "response", "schema": schema } } });
    let answer = run(OLDER, inputs).await;
    assert_eq!(answer["response"], json!(["v1/chat/completions", "Bearer sesame", sent]));
    assert_eq!(answer["usage"], json!({ "prompt_tokens": 9 }));
    assert_eq!(
        (&answer["model"], &answer["tool_calls"][0]["arguments"]),
        (&json!(OLDER), &json!({ "seat": 7 }))
    );
    let answer = run(LATER, json!({ "prompt": "hello", "raw": true })).await;
    let text = answer["choices"][0]["message"]["content"].as_str().unwrap();
    assert!(text.starts_with(r#"["other/completions",null,"#) && answer["response"] == text, "{answer}");
    let answer = run(OLDER, json!({ "text": ["a", "b"] })).await;
    assert_eq!((&answer["shape"], &answer["data"]), (&json!([2, 1]), &json!([[1.5], [2.5]])));

    for (model, field) in [(OLDER, "response"), (LATER, "content")] {
        let events = run(model, json!({ "prompt": "hello", "stream": true })).await;
        let events = events.as_str().unwrap();
        assert!(
            events.contains(&format!(r#""{field}":"Sold ""#)) && events.ends_with("}\n\ndata: [DONE]\n\n"),
            "{events}"
        );
        assert_eq!(events.matches("Sold ").count(), 1);
        assert!(events.contains(r#""usage":{"prompt_tokens":9}"#), "{events}");
    }
    let image = json!({ "type": "image_url", "image_url": { "url": format!("{url}/private.png") } });
    for (inputs, why) in [
        (json!({ "prompt": "cut", "stream": true }), "Error"),
        (json!({ "prompt": "400" }), "AiError: 5006: too long"),
        (json!({ "prompt": "401" }), "the operator's log has the cause"),
        (json!({ "prompt": "429" }), "3040"),
        (json!({ "messages": [{ "role": "user", "content": [image] }] }), "data: URL"),
        (json!({ "text": "hello", "target_lang": "de" }), "`target_lang`"),
        (json!({ "prompt": "x".repeat(16 << 20) }), "exceeds the limit"),
        (json!({ "messages": "hello" }), "need a list"),
    ] {
        assert_throws(&app, OLDER, inputs, why).await;
    }
    succeeds(fleet.run(&["tenant", "ai", "revoke", "dev", "@cf/meta/*"]).await, "Revoked");
    assert_throws(&app, OLDER, hello, "not been granted").await;
}
