//! Tries a version before it is deployed, so that code that can't start never replaces code that can.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use leasehold_model::{catalog::Tenant, version::Version};
use serde::Deserialize;

use crate::{RunError, Runtimes, config::Role};

/// What workerd adds when it refuses a flag, and a tenant can't act on.
const ADVICE: &str = "To use this flag, you must pass --experimental on the command line.";
const ANSWER_TIME: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Exports {
    /// The default export's methods, or the events that a service-worker script listens for.
    pub handlers: Vec<String>,
    /// The other exports, by name.
    pub named: BTreeMap<String, Entrypoint>,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Entrypoint {
    /// Whether it can be a Durable Object class.
    pub class: bool,
    pub handlers: Vec<String>,
}

impl Runtimes {
    /// Runs a version's top-level code, in a process of its own. The catalog need not know it yet.
    pub async fn check(&self, tenant: &Arc<Tenant>, version: Arc<Version>) -> Result<Exports, RunError> {
        self.check_flags(tenant, &version).await?;
        let process = self.pool.start_for_check(tenant, version, Role::Check).await?;
        let answer = tokio::time::timeout(ANSWER_TIME, process.call("/", "".into())).await;
        let mut named: BTreeMap<String, Entrypoint> = answer.map_err(RunError::failed)??;
        let handlers = named.remove("default").map(|default| default.handlers).unwrap_or_default();
        Ok(Exports { handlers, named })
    }

    /// Our glue needs `--experimental`, which also unlocks flags that would let code at workerd's
    /// insides. Only workerd knows which they are, so it is asked once without that option.
    async fn check_flags(&self, tenant: &Tenant, version: &Arc<Version>) -> Result<(), RunError> {
        let (launcher, flags) = (&self.pool.launcher, &version.compatibility_flags);
        if !flags.iter().all(|flag| launcher.stable_flags.lock().contains(flag)) {
            self.pool.start_for_check(tenant, version.clone(), Role::Flags).await.map_err(
                |error| match error {
                    RunError::Script(text) => {
                        RunError::Script(text.replace(ADVICE, "Experimental flags can't be deployed."))
                    }
                    other => other,
                },
            )?;
            launcher.stable_flags.lock().extend(flags.iter().cloned());
        }
        Ok(())
    }
}
