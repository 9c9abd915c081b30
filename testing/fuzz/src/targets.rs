//! Every target. One takes any bytes, and must return soon without panicking. A crate keeps those
//! for its private parsers in a hidden `fuzz` module.

use leasehold_bucket::BucketUrl;

pub struct Target {
    pub name: &'static str,
    pub run: fn(&[u8]),
    /// Sound inputs to start from.
    pub seeds: Vec<Vec<u8>>,
}

fn target(name: &'static str, run: fn(&[u8]), seeds: &[&[u8]]) -> Target {
    Target { name, run, seeds: seeds.iter().map(|seed| seed.to_vec()).collect() }
}

/// A golden file's body. Changes to the file itself would all fail its checksum.
fn body(path: &str) -> Vec<u8> {
    let file = std::fs::read(format!("{}/../../crates/{path}", env!("CARGO_MANIFEST_DIR"))).expect(path);
    // In both a record and a frame, the body's length comes just before its LZ4 block.
    let block = if path.starts_with("storage") { &file[8..file.len() - 8] } else { &file[14..] };
    lz4_flex::block::decompress_size_prepended(block).expect(path)
}

/// A call, and the release of a capability.
fn messages() -> [Vec<u8>; 2] {
    let call: [u64; 16] = [
        15 << 32,
        0x1_0001_0000_0000,
        2,
        0x3_0003_0000_0000,
        3,
        0xa1a9_6525_142a_9d98,
        0,
        0x1_0001_0000_0008,
        0x2_0000_0000_000c,
        0,
        0,
        0,
        0x2_0000_0000_0004,
        0,
        0,
        0,
    ];
    let release: [u64; 5] = [4 << 32, 0x1_0001_0000_0000, 6, 0x1_0000_0000, 9 | 4 << 32];
    [&call[..], &release].map(|words| words.iter().flat_map(|word| word.to_le_bytes()).collect())
}

fn s3_requests() -> Vec<Vec<u8>> {
    let (scope, signature) = ("key/20270101/auto/s3/aws4_request", "0".repeat(64));
    let signed = |line: &str, headers: &[&str], body: &str| {
        let headers = [&["host:a", "x-amz-date:20270101T000000Z"], headers].concat();
        let names = Vec::from_iter(headers.iter().filter_map(|header| header.split(':').next())).join(";");
        let proof =
            format!("AWS4-HMAC-SHA256 Credential={scope},SignedHeaders={names},Signature={signature}");
        format!("{line} HTTP/1.1\nauthorization:{proof}\n{}\n\n{body}", headers.join("\n"))
    };
    let rule =
        "<Rule><Status>Enabled</Status><Expiration><Date>2030-01-01T00:00:00Z</Date></Expiration></Rule>";
    let part = "<Part><PartNumber>1</PartNumber><ETag>&quot;a&#34;</ETag></Part>";
    let date = "if-modified-since:Tue, 01 Jan 2030 00:00:00 GMT";
    let requests = [
        signed("GET /a/b?partNumber=1", &["range:bytes=1-2", "if-match:W/\"a\"", date], ""),
        signed(
            "PUT /a/b",
            &["x-amz-copy-source:a/%62?versionId=1", "x-amz-meta-a:=?UTF-8?Q?=41?= =?a?B?QQ==?="],
            "",
        ),
        signed("PUT /a?lifecycle", &[], &format!("<LifecycleConfiguration>{rule}</LifecycleConfiguration>")),
        signed(
            "POST /a/b?uploadId=1",
            &[],
            &format!("<CompleteMultipartUpload>{part}</CompleteMultipartUpload>"),
        ),
        format!(
            "GET /a?X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Credential={scope}&X-Amz-Date=20270101T000000Z\
             &X-Amz-Expires=9&X-Amz-SignedHeaders=host&X-Amz-Signature={signature}&x-amz-meta-a=b HTTP/1.1\nhost:a\n\n"
        ),
    ];
    requests.map(String::into_bytes).into()
}

pub fn targets() -> Vec<Target> {
    let rules =
        b"/a/b-c?d\n/z*\n/a/:b-* /:splat/:b 301\nhttps://:s.example.com/*\n X-A: :s :splat\n ! ETag\n";
    let request = b"/a/../%61?b\nhost:a.x.com\nx-forwarded-for:192.0.2.1\nx-forwarded-proto:https\n\
        cf-ipcountry:DE\ncf-iplatitude:1.5\naccept-encoding:br;q=0.5,*\netag:\"a\"\ncookie:a\ncookie:b\n\
        cloudflare-workers-version-key:a\ncloudflare-workers-version-overrides:f=\"0101\"";
    let stored = ["alarms", "checkpoint", "estate", "index", "patch", "segment", "sheet"];
    let stored = stored.map(|name| body(&format!("storage/golden/{name}.v1")));
    let cached =
        b"HTTP/1.1 200 OK\r\ncache-control: max-age=9, private=set-cookie\r\nset-cookie: a\r\nage: 1\r\n\
        etag: a\r\nif-none-match: W/a\r\nrange: bytes=1-2\r\nexpires: Tue, 01 Jan 2030 00:00:00 GMT\r\n\r\n";
    let kv_put = br#"[{"key":"a%20","value":"b","metadata":{},"expiration":1900000000,"expiration_ttl":60}]"#;
    let batch = br#"{"messages":[{"body":"AA==","contentType":"json","content_type":"text","delaySecs":1}]}"#;
    let r2_get = br#"{"method":"get","range":{"offset":"1","length":2,"suffix":3},"rangeHeader":"bytes=1-",
        "onlyIf":{"etagMatches":[{"type":"weak","value":"a"}],"uploadedAfter":1}}"#;
    let r2_put =
        br#"{"method":"put","md5":"AA==","sha1":"00","httpFields":{"cacheExpiry":"1","contentType":"a"},
        "customFields":[{"k":"a","v":"b"}]}"#;
    let bucket_url = |input: &[u8]| drop(String::from_utf8_lossy(input).parse::<BucketUrl>());
    let control = ["batch", "claim", "entry", "reply", "request", "state"];
    let control = control.map(|name| body(&format!("coordinator/golden/{name}")));
    let backup = ["backup", "unfinished"].map(|name| body(&format!("backup/golden/{name}")));
    let metadata = br#"{"bindings":[{"name":"A","type":"json","json":1},{"name":"B","type":"d1","id":"a"}],
        "migrations":{"new_tag":"1","steps":[{"new_classes":["A","C"],"renamed_classes":[{"from":"A","to":"B"}],
        "deleted_classes":["C"]}]},"exports":{"B":{"type":"durable-object","state":"renamed","renamed_to":"D"}}}"#;
    let question = br#"{"messages":[{"content":[{"text":"a"},{"image_url":{"url":"data:"}}]}],"tools":[{}],"stream":true,
        "prompt":"a","text":["a"],"chat_template_kwargs":{},"response_format":{"type":"a","json_schema":{}}}"#;
    let answer =
        br#"{"choices":[{"delta":{"content":"a"},"message":{"tool_calls":[{"function":{"arguments":"1"}}]}}],
        "usage":{"total_tokens":1},"data":[{"index":0,"embedding":[0.5]}]}"#;
    let letter = b"From: \"A\"\r\n <a@b.example>\r\nSender: a@b.example\r\nMessage-ID: <a@b>\r\n\r\nText";
    let fields = br#"{"fields":{"from":"A <a@b.example>","to":[{"email":"c@d.example","name":"\u00e9"}],"cc":[],"bcc":[],
        "replyTo":[],"subject":"a","text":"a","html":"a","headers":[["X-A","b"]],
        "files":[{"filename":"a","type":"text/plain","content":"AA==","contentId":"a"}]}}"#;
    let mysql =
        [&b"\x22\0\0\x01"[..], &[0; 32], b"u\0||\x02\0\0\0\x03a|\x01\0\0\x01\0|\x01\0\0\0\x01"].concat();
    let postgres = b"\0\0\0\x10\0\x03\0\0user\0u\0\0||P\0\0\0\x09a\0\0\0\0S\0\0\0\x04B\0\0\0\x07\0a\0D\0\0\0\x07Sa\0\
        C\0\0\0\x07Sa\0S\0\0\0\x04|1\0\0\0\x04Z\0\0\0\x05I3\0\0\0\x041\0\0\0\x043\0\0\0\x04Z\0\0\0\x05T|Q\0\0\0\x05\0|\
        G\0\0\0\x07\0\0\0|c\0\0\0\x04X\0\0\0\x04";
    let trailed =
        b"\x062\r\nab\r\n1\r\nc\r\n0\r\nx-amz-checksum-crc32:NSRBwg==\r\nx-amz-trailer-signature:00\r\n\r\n";
    let signed = format!("\x083;chunk-signature={0}\r\nabc\r\n0;chunk-signature={0}\r\n\r\n", "0".repeat(64));
    vec![
        target("ai", leasehold_services::fuzz::ai, &[question, answer]),
        target("api-history", leasehold_api::fuzz::history, &[&body("api/golden/history")]),
        target("api-metadata", leasehold_services::fuzz::metadata, &[metadata]),
        target("api-route", leasehold_api::fuzz::route, &["https://*.bücher.de/é%41*".as_bytes()]),
        target("api-source-maps", leasehold_api::fuzz::source_maps, &[&body("api/golden/source-maps")]),
        target("usage-slip", leasehold_usage::fuzz::slip, &[&body("usage/golden/slip")]),
        target("logbook-page", leasehold_logbook::fuzz::page, &[&body("logbook/golden/page")]),
        target("asset-rules", leasehold_assets::fuzz::rules, &[rules]),
        target("asset-manifest", leasehold_assets::fuzz::manifest, &[&body("assets/golden/manifest")]),
        Target { name: "backup-records", run: leasehold_backup::fuzz::records, seeds: backup.into() },
        target("bucket-url", bucket_url, &[b"s3://a/b?endpoint=http://c:1", b"file:///a"]),
        target("call-address", leasehold_calls::fuzz::address, &[]),
        Target {
            name: "call-socket",
            run: leasehold_calls::fuzz::web_socket,
            seeds: leasehold_calls::fuzz::web_socket_seeds(),
        },
        Target { name: "call-wire", run: leasehold_calls::fuzz::wire, seeds: messages().into() },
        target("capture-record", leasehold_capture::fuzz::record, &[&[0; 64]]),
        Target { name: "control-records", run: leasehold_coordinator::fuzz::records, seeds: control.into() },
        target("email", leasehold_services::fuzz::email, &[letter, fields]),
        target("hyperdrive-mysql", leasehold_services::fuzz::mysql, &[&mysql]),
        target("hyperdrive-postgres", leasehold_services::fuzz::postgres, &[postgres]),
        target("log-entry", leasehold_log::fuzz::entry, &[&[&b"LHLG\x01"[..], &[0; 40]].concat()]),
        target("request", leasehold_ingress::fuzz::request, &[request]),
        target("cache-policy", leasehold_services::fuzz::cache, &[cached]),
        target("cron", leasehold_services::fuzz::cron, &[b"*/5 1-3,7 L-2W JAN-MAR MON#2", b"0 0 15W * 6L"]),
        target(
            "kv-bulk",
            leasehold_services::fuzz::kv,
            &[kv_put, br#"{"keys":["a"],"type":"json","cacheTtl":"60"}"#],
        ),
        target("queue-batch", leasehold_services::fuzz::queue, &[batch]),
        target("r2-request", leasehold_services::fuzz::r2, &[r2_get, r2_put]),
        Target { name: "r2-s3", run: leasehold_services::fuzz::s3, seeds: s3_requests() },
        target("r2-s3-chunks", leasehold_services::fuzz::s3_chunks, &[trailed, signed.as_bytes()]),
        target("routes", crate::catalog::routes, &[b"*a.b/c*\n*.a.b/cd*\nc.a.b/%63\nc.a.b/cde\na.b/"]),
        Target { name: "storage-formats", run: leasehold_storage::fuzz::formats, seeds: stored.into() },
        target(
            "workflow-retention",
            leasehold_services::fuzz::retention,
            &[br#"{"success_retention":"1.5 days","error_retention":60000}"#],
        ),
    ]
}
