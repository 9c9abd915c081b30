//! Looks up the names of the store and of peers, which must not stop working when a name server does.

use std::{
    collections::BTreeMap,
    io,
    net::IpAddr,
    sync::{Arc, Mutex},
    time::Duration,
};

use crate::Recent;

/// Only names that an operator has configured come here, so there are about as many as machines.
static NAMES: Mutex<BTreeMap<String, Arc<Recent<Vec<IpAddr>>>>> = Mutex::new(BTreeMap::new());

/// The system's answer if it comes at once, and otherwise the last that it gave.
pub async fn look_up(host: &str) -> io::Result<Vec<IpAddr>> {
    if let Ok(address) = host.trim_matches(['[', ']']).parse() {
        return Ok(vec![address]);
    }
    let recent = (NAMES.lock().expect("nothing panics under this lock").entry(host.into()))
        .or_insert_with(|| Recent::new(Duration::ZERO).into())
        .clone();
    let host = host.to_owned();
    let ask = || async move {
        let found =
            tokio::net::lookup_host((host.as_str(), 0)).await.map_err(|error| format!("{host}: {error}"))?;
        Ok(found.map(|address| address.ip()).collect())
    };
    recent.get(ask).await.map_err(io::Error::other)
}
