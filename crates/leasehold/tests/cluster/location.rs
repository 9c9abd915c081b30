//! Where `request.cf` says that a client is.

use leasehold_testbed::{Dev, Reply, Scratch, Script, reqwest::Method};
use serde_json::{Value, json};

const ECHO: &str = "export default { fetch: ({ cf, headers }) => Response.json({ ...cf, header: headers.get('cf-ipcountry') }) }";

/// A value in MaxMind's data format, for sizes under 29.
fn encode(value: &Value) -> Vec<u8> {
    match value {
        Value::String(text) => [&[0x40 + text.len() as u8], text.as_bytes()].concat(),
        Value::Number(number) => match number.as_u64() {
            Some(whole @ ..65_536) => [&[0xa2][..], &(whole as u16).to_be_bytes()].concat(),
            Some(whole) => [&[0xc4][..], &(whole as u32).to_be_bytes()].concat(),
            None => [&[0x68][..], &number.as_f64().unwrap().to_be_bytes()].concat(),
        },
        Value::Array(items) => {
            [items.len() as u8, 4].into_iter().chain(items.iter().flat_map(encode)).collect()
        }
        Value::Object(fields) => {
            let key = |key: &String| match key.len() {
                ..29 => encode(&json!(key)),
                length => [&[0x40 + 29, length as u8 - 29], key.as_bytes()].concat(),
            };
            let pairs = fields.iter().flat_map(|(name, value)| [key(name), encode(value)].concat());
            [0xe0 + fields.len() as u8].into_iter().chain(pairs).collect()
        }
        Value::Null | Value::Bool(_) => unreachable!(),
    }
}

/// A database whose tree is one node, so that `record` is for all of 128.0.0.0/1.
fn database(record: Value) -> Vec<u8> {
    let mut metadata = encode(&json!({
        "record_size": 24, "ip_version": 4, "database_type": "Test", "languages": ["en"],
        "binary_format_major_version": 2, "binary_format_minor_version": 0, "description": {"en": "Made up"},
    }));
    // These two must be of 32 and of 64 bits.
    metadata[0] += 2;
    metadata.extend(
        [encode(&json!("node_count")), vec![0xc1, 1], encode(&json!("build_epoch")), vec![1, 2, 1]].concat(),
    );
    [&[0, 0, 1, 0, 0, 17][..], &[0; 16], &encode(&record), b"\xab\xcd\xefMaxMind.com", &metadata].concat()
}

#[track_caller]
fn assert_has(seen: &Value, expected: Value) {
    for (field, value) in expected.as_object().unwrap() {
        assert_eq!(seen[field], *value, "{field} in {seen}");
    }
}

#[tokio::test]
async fn a_proxy_comes_before_a_database_and_that_before_the_site() {
    let files = Scratch::default();
    let city = json!({
        "city": {"names": {"en": "Malmö"}}, "continent": {"code": "EU"}, "country": {"iso_code": "SE"},
        "location": {"latitude": 55.6, "longitude": 13.0, "time_zone": "Europe/Stockholm"},
        "postal": {"code": "211 20"}, "subdivisions": [{"iso_code": "M", "names": {"en": "Skåne"}}],
    });
    files.write("city.mmdb", database(city));
    let network = json!({"autonomous_system_number": 65_550, "autonomous_system_organization": "Example"});
    files.write("asn.mmdb", database(network));
    let databases = ["asn.mmdb", "city.mmdb"].map(|name| files.join(name).display().to_string());
    let dev = Dev::nodes(1)
        .env("LEASEHOLD_TRUSTED_PROXY", "127.0.0.0/8")
        .env("LEASEHOLD_PROXY_LOCATION", "true")
        .env("LEASEHOLD_GEOIP_DATABASE", &databases.join(","))
        .env("LEASEHOLD_SITE", "country=US;city=Washington, D.C.;latitude=38.9");
    let cluster = dev.start().await;
    let app = cluster.deploy(Script::new("echo", ECHO)).await;
    let from = |client: &str| app.request(Method::GET, "/").header("x-forwarded-for", client);

    let found = json!({
        "country": "SE", "header": "SE", "isEUCountry": "1", "continent": "EU", "city": "Malmö", "region": "Skåne",
        "regionCode": "M", "postalCode": "211 20", "metroCode": "", "timezone": "Europe/Stockholm",
        "latitude": "55.60000", "longitude": "13.00000", "asn": 65_550, "asOrganization": "Example",
    });
    assert_has(&Reply::to(from("192.0.2.1")).await.ok().json(), found);

    let told = from("192.0.2.1").header("cf-ipcountry", "JP").header("cf-ipcity", "Kōbe \"Port\"".as_bytes());
    let expected =
        json!({"country": "JP", "isEUCountry": null, "city": "Kōbe \"Port\"", "region": "Unknown"});
    assert_has(&Reply::to(told).await.ok().json(), expected);

    for unlisted in ["10.0.0.1", "2001:db8::1"] {
        let site = json!({"country": "US", "city": "Washington, D.C.", "latitude": "38.9", "longitude": "0.00000", "asn": 0});
        assert_has(&Reply::to(from(unlisted)).await.ok().json(), site);
    }
}
