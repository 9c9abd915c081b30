//! A Ceph cluster on loopback: one monitor, three OSDs with a copy of everything each, and three S3 gateways.

use std::net::SocketAddr;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use leasehold_testbed::{Child, Minio, Process, Scratch, client, eventually, free_address};

const HASH_OF_NOTHING: &str = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855";

pub struct Server {
    command: Command,
    log: std::path::PathBuf,
    child: Child,
}

impl Server {
    pub fn process(&self) -> Process {
        self.child.process
    }

    /// On its old files, once it has been killed.
    pub async fn restart(&mut self) {
        self.process().ended().await;
        self.child = Child::spawn(&mut self.command, &self.log);
    }
}

pub struct Ceph {
    pub gateways: Vec<Server>,
    pub osds: Vec<Server>,
    pub monitor: Server,
    pub addresses: [SocketAddr; 3],
    _folder: Folder,
}

struct Folder(Scratch);

impl Folder {
    fn command(&self, line: &str) -> Command {
        let mut words = line.split_whitespace();
        let mut command = Command::new(words.next().unwrap_or_default());
        command.args(words).current_dir(self.0.path()).env("CEPH_CONF", self.0.join("ceph.conf"));
        command
    }

    fn run(&self, line: &str) -> Result<()> {
        let output = self.command(line).output().with_context(|| {
            format!("cannot run `{line}`; install Debian's ceph-mon, ceph-osd, radosgw and curl")
        })?;
        ensure!(output.status.success(), "`{line}` failed: {}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }

    fn serve(&self, name: &str, line: &str) -> Server {
        let (mut command, log) = (self.command(line), self.0.join(format!("{name}.log")));
        Server { child: Child::spawn(&mut command, &log), command, log }
    }
}

fn uuid(number: usize) -> String {
    format!("1ea5e401-d000-4000-8000-{number:012}")
}

/// Every timeout is Ceph's default.
fn configuration(folder: &Scratch, monitor: SocketAddr) -> String {
    let (folder, ip, id) = (folder.path().display(), monitor.ip(), uuid(100));
    format!(
        "[global]
fsid = {id}
mon_host = v2:{monitor}
auth_cluster_required = none
auth_service_required = none
auth_client_required = none
ms_mon_client_mode = crc
run_dir = {folder}
crash_dir = {folder}
log_file = {folder}/$name.log
mon_cluster_log_file = {folder}/cluster.log
mon_data = {folder}/$name
mon_data_avail_crit = 0
osd_data = {folder}/$name
osd_crush_chooseleaf_type = 0
osd_pool_default_pg_num = 8
bluestore_block_size = 4294967296
[osd]
public_addr = {ip}
cluster_addr = {ip}
"
    )
}

impl Ceph {
    /// It has the bucket and the keys of a test's MinIO.
    pub async fn start() -> Result<Self> {
        let (folder, address) = (Folder(Scratch::default()), free_address());
        folder.0.write("ceph.conf", configuration(&folder.0, address));
        folder.run(&format!("monmaptool --create --fsid {} --addv a [v2:{address}] map", uuid(100)))?;
        folder.run("ceph-mon --mkfs -i a --monmap map")?;
        let monitor = folder.serve("monitor", "ceph-mon -f -i a");

        let mut osds = Vec::new();
        for number in 0..3 {
            std::fs::create_dir(folder.0.join(format!("osd.{number}")))?;
            folder.run(&format!("ceph osd new {} {number}", uuid(number)))?;
            folder.run(&format!("ceph-osd --mkfs -i {number} --osd-uuid {}", uuid(number)))?;
            osds.push(folder.serve(&format!("osd{number}"), &format!("ceph-osd -f -i {number}")));
        }

        let (key, secret) = (Minio::ACCESS_KEY, Minio::SECRET_KEY);
        folder.run(&format!(
            "radosgw-admin user create --uid {key} --display-name {key} --access-key {key} --secret {secret}"
        ))?;
        let (addresses, mut gateways) = ([(); 3].map(|()| free_address()), Vec::new());
        for (number, address) in addresses.iter().enumerate() {
            let name = format!("client.gateway{number}");
            let settings = format!("[{name}]\nrgw_frontends = beast endpoint={address}\n");
            folder.0.write("ceph.conf", std::fs::read_to_string(folder.0.join("ceph.conf"))? + &settings);
            gateways.push(folder.serve(&format!("gateway{number}"), &format!("radosgw -f -n {name}")));
            let ask = async || client().get(format!("http://{address}")).send().await.ok();
            eventually("a gateway serves", ask).await;
        }
        folder.run(&format!(
            "curl -fsS --noproxy * -X PUT --aws-sigv4 aws:amz:us-east-1:s3 --user {key}:{secret} \
             -H x-amz-content-sha256:{HASH_OF_NOTHING} http://{}/{}",
            addresses[0],
            Minio::BUCKET
        ))?;
        Ok(Self { gateways, osds, monitor, addresses, _folder: folder })
    }
}
