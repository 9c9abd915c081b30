//! Orders what is missing or due, and saves it.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use leasehold_model::{Format, catalog::Tenant};

use super::{Acme, hosts::Wanted, news::News, shelf::Issued};
use crate::{
    certificate::now_s,
    times::{LOOK_EVERY, ORDER_PATIENCE},
};

impl Acme {
    pub(super) async fn renew_forever(self) {
        loop {
            self.env.sleep(LOOK_EVERY).await;
            // A node of the last release would not answer the challenge.
            if self.is_renewer() && self.member.format() >= Format::V0_6 {
                self.renew_while_chosen().await;
            }
        }
    }

    async fn renew_while_chosen(&self) {
        // The last renewer may have died between a put and its news.
        self.files.load_all().await;
        let (mut catalog, shelf) = (self.member.catalog(), &self.tls.issued);
        let mut wanted = Wanted::by(&catalog);
        while self.is_renewer() {
            self.files.delete(&shelf.remove_useless(&catalog, &wanted)).await;
            let begun =
                self.schedule.lock().begin(&wanted, shelf.tenants(), |it| self.is_due(it), self.env.now());
            for (host, tenant) in begun {
                self.env.spawn(self.clone().attempt(host, tenant));
            }
            self.env.sleep(LOOK_EVERY).await;
            if !Arc::ptr_eq(&std::mem::replace(&mut catalog, self.member.catalog()), &catalog) {
                wanted = Wanted::by(&catalog);
            }
        }
    }

    fn is_due(&self, host: &str) -> bool {
        let (now_s, directory) = (now_s(), self.authority.directory.as_str());
        self.tls.issued.get(host).is_none_or(|it| it.certificate.is_due(now_s) || it.directory != directory)
            && self.tls.own.load().for_host(host).is_none_or(|own| own.is_running_out(now_s))
    }

    async fn attempt(self, host: String, tenant: Arc<Tenant>) {
        let Err(error) = self.obtain(&host, &tenant).await else {
            self.schedule.lock().succeed(&host);
            return tracing::info!(tenant = tenant.name, host, "certificate issued");
        };
        let is_renewal = self.tls.issued.get(&host).is_some_and(|it| it.certificate.is_in_date(now_s()));
        let cause = format!("{error:#}");
        let pause =
            self.schedule.lock().fail(&host, tenant.clone(), cause.clone(), is_renewal, self.env.now());
        tracing::warn!(tenant = tenant.name, host, ?pause, cause, "a certificate's order failed");
    }

    async fn obtain(&self, host: &str, tenant: &Tenant) -> Result<()> {
        let saved = self.env.timeout(ORDER_PATIENCE, self.order(host, tenant.id)).await;
        let saved = saved.ok().context("the authority gave no answer in time")??;
        let issued = Issued::read(&saved)?;
        let (file, old) = (issued.file.clone(), self.tls.issued.get(host));
        self.files.save(issued, &saved).await;
        self.tell_all(&News::Saved { file: file.clone() }).await;
        self.files.delete(old.map(|old| old.file.clone()).filter(|old| *old < file).as_slice()).await;
        // Otherwise a wrong clock would order without end.
        ensure!(!self.is_due(host), "the new certificate is due already; check this node's clock");
        Ok(())
    }
}
