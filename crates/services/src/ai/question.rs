//! From the inputs of `env.AI.run` to a request in OpenAI's form.
//!
//! Only listed fields are passed on. A server has others, such as those that choose a slot or an adapter, which are not a tenant's to set.

use serde_json::{Map, Value, json};

use crate::wire::{Error, Result};

const FOR_TEXT: &str = "frequency_penalty logit_bias logprobs max_completion_tokens max_tokens parallel_tool_calls \
    presence_penalty reasoning_effort repetition_penalty seed stop temperature tool_choice top_k top_logprobs top_p";
/// An answer that ignored one of these would be an answer to another question.
const UNSUPPORTED: &str =
    "audio contexts functions image image_b64 input input_text lora mask requests target_lang";

#[derive(Clone, Copy, PartialEq)]
pub enum Task {
    Embeddings,
    Text { is_json: bool },
    Stream,
}

pub struct Question {
    pub task: Task,
    pub path: &'static str,
    pub body: Value,
}

pub fn unsupported(what: &str) -> Error {
    Error::bad(format!("Leasehold serves text generation and embeddings, and does not support {what}"))
        .code(5006)
}

impl Question {
    pub fn new(model: &str, mut inputs: Map<String, Value>) -> Result<Self> {
        inputs.retain(|_, value| !value.is_null());
        if let Some(field) = UNSUPPORTED.split(' ').find(|field| inputs.contains_key(*field)) {
            return Err(unsupported(&format!("the input `{field}`")));
        }
        let mut take = |field: &str| inputs.remove(field);
        let (path, field, value) = match (take("messages"), take("prompt"), take("text")) {
            (Some(Value::Array(messages)), ..) => {
                let messages = messages.into_iter().map(message).collect::<Result<_>>()?;
                ("chat/completions", "messages", messages)
            }
            (None, Some(prompt @ Value::String(_)), _) => match take("raw") {
                Some(Value::Bool(true)) => ("completions", "prompt", prompt),
                _ => ("chat/completions", "messages", json!([{ "role": "user", "content": prompt }])),
            },
            (None, None, Some(text)) => {
                let texts = if let Value::Array(texts) = text { texts } else { vec![text] };
                if texts.is_empty() || !texts.iter().all(Value::is_string) {
                    return Err(Error::bad("`text` must be a string, or a list of one or more").code(5006));
                }
                let body = json!({ "model": model, "input": texts, "encoding_format": "float" });
                return Ok(Self { task: Task::Embeddings, path: "embeddings", body });
            }
            _ => {
                return Err(
                    Error::bad("the inputs need a list of `messages`, a `prompt` or a `text`").code(5006)
                );
            }
        };
        let mut body = json!({ "model": model });
        body[field] = value;
        for field in FOR_TEXT.split_whitespace() {
            take(field).into_iter().for_each(|value| body[field] = value);
        }
        if let Some(Value::Array(tools)) = take("tools").filter(|tools| tools[0] != Value::Null) {
            body["tools"] = tools.into_iter().map(tool).collect();
        }
        if let Some(Value::Object(mut switches)) = take("chat_template_kwargs") {
            switches.retain(|_, value| value.is_boolean());
            body["chat_template_kwargs"] = switches.into();
        }
        let format = take("response_format").filter(|it| it["type"].is_string() && it["type"] != "text");
        let mut task = Task::Text { is_json: format.is_some() };
        format.into_iter().for_each(|format| body["response_format"] = response_format(format));
        if take("stream") == Some(true.into()) {
            (task, body["stream"], body["stream_options"]) =
                (Task::Stream, json!(true), json!({ "include_usage": true }));
        }
        Ok(Self { task, path, body })
    }
}

/// A server would fetch a URL from inside the operator's network, past the guard on functions' own requests.
fn message(message: Value) -> Result<Value> {
    let Value::Object(mut message) = message else {
        return Err(Error::bad("a message must be an object").code(5006));
    };
    let fields = ["role", "content", "name", "reasoning", "reasoning_content", "tool_calls", "tool_call_id"];
    message.retain(|field, _| fields.contains(&&**field));
    let part = |part: &Value| match (&part["text"], &part["image_url"]["url"]) {
        (Value::String(text), _) => Ok(json!({ "type": "text", "text": text })),
        (_, Value::String(url)) if url.starts_with("data:") => {
            Ok(json!({ "type": "image_url", "image_url": { "url": url } }))
        }
        _ => Err(unsupported("content other than text, or an image in a data: URL")),
    };
    if let Some(content) = message.get_mut("content").filter(|it| !it.is_string() && !it.is_null()) {
        let parts = content.as_array().map_or(std::slice::from_ref(content), Vec::as_slice);
        *content = parts.iter().map(part).collect::<Result<_>>()?;
    }
    Ok(message.into())
}

/// Cloudflare also takes a function with nothing round it.
fn tool(tool: Value) -> Value {
    json!({ "type": "function", "function": tool.get("function").unwrap_or(&tool) })
}

/// Cloudflare also takes a schema with nothing round it.
fn response_format(mut format: Value) -> Value {
    if let Some(Value::Object(schema)) = format.get_mut("json_schema") {
        if !schema.contains_key("schema") {
            *schema = Map::from_iter([("schema".into(), std::mem::take(schema).into())]);
        }
        schema.entry("name").or_insert("response".into());
    }
    format
}
