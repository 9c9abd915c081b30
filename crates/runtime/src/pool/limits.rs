//! A process keeps the limits and the tracing that it was started with, so a change of them replaces it.

use leasehold_model::catalog::Catalog;

use crate::Runtimes;

impl Runtimes {
    /// Gives no more work to the processes whose settings are out of date. What they have may finish.
    pub fn follow_limits(&self, catalog: &Catalog) {
        for runner in self.pool.runners() {
            if let Some(process) = runner.started()
                && let Some(tenant) = catalog.tenant(process.version().tenant)
                && !process.life().has_settings_of(tenant, &self.pool.launcher.reports)
            {
                runner.wind_down();
            }
        }
    }
}
