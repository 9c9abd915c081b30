//! Real Postgres and MySQL servers on their usual ports. Each has a database and a user `shop`, who needs TLS
//! except on MariaDB.

use std::net::IpAddr;
use std::os::unix::{fs::PermissionsExt, process::CommandExt};
use std::path::{Path, PathBuf};
use std::{fs, process::Command};

use rustix::process::Signal;

use crate::{Child, Scratch, eventually, files_under, tools};

const NOBODY: u32 = 65534;

pub struct Database {
    server: Child,
    folder: Scratch,
    pub url: String,
}

impl Database {
    pub const PASSWORD: &str = "open sesame";

    pub async fn postgres(host: IpAddr, connections: u32) -> Self {
        let folder = folder_with_certificate(host);
        folder.write("password", Self::PASSWORD);
        let rules = "hostssl all shop 0.0.0.0/0 scram-sha-256\nhost all plain 0.0.0.0/0 scram-sha-256";
        folder.write("hba.conf", rules);
        let plain = format!("create user plain superuser password '{}'", Self::PASSWORD);
        folder.write("create.sql", format!("create database shop\n{plain}"));
        // Postgres doesn't run as root.
        let user = rustix::process::geteuid().is_root().then_some(NOBODY);
        for path in files_under(folder.path()).into_iter().chain([folder.path().into()]) {
            std::os::unix::fs::chown(path, user, user).expect("giving a file away");
        }
        const START: &str = r#"
            "$0/initdb" --no-sync -D data -U shop --pwfile password -A scram-sha-256 -E UTF8 --locale C &&
            "$0/postgres" --single -F -D data postgres < create.sql &&
            exec "$0/postgres" -F -D data -h "$1" -N "$2" -k "" -l -c "hba_file=$PWD/hba.conf" \
                -c ssl_cert_file=../certificate.pem -c ssl_key_file=../key.pem -c dynamic_shared_memory_type=mmap"#;
        let mut command = Command::new("sh");
        command.args(["-c", START]).arg(tools::postgres().with_file_name(""));
        command.args([host.to_string(), connections.to_string()]);
        if let Some(user) = user {
            command.uid(user).gid(user);
        }
        Self::start(command, folder, "postgres", host, "ready to accept connections").await
    }

    pub async fn mysql(host: IpAddr, connections: u32, may_set_globals: bool) -> Self {
        let folder = folder_with_certificate(host);
        let user = format!("create user shop identified by '{}';", Self::PASSWORD);
        folder.write(
            "create.sql",
            [
                user.as_str(),
                "create database shop;",
                "grant all on shop.* to shop;",
                if may_set_globals { "grant system_variables_admin on *.* to shop;\n" } else { "" },
            ]
            .join("\n"),
        );
        const START: &str = r#"
            set -- --no-defaults "--user=$(id -un)" "--datadir=$PWD/data" "--bind-address=$1" "--max-connections=$2" \
                --innodb-redo-log-capacity=8M --innodb-use-native-aio=0 --performance-schema=0 --skip-log-bin \
                "--ssl-cert=$PWD/certificate.pem" "--ssl-key=$PWD/key.pem" "--tmpdir=$PWD" --skip-name-resolve
            "$0" "$@" --initialize-insecure &&
            exec "$0" "$@" --mysqlx=0 "--socket=$PWD/socket" --require-secure-transport "--init-file=$PWD/create.sql" \
                "--init-connect=SET time_zone = '+09:00'""#;
        let mut command = Command::new("sh");
        command.args(["-c", START]).arg(tools::mysqld()).args([host.to_string(), connections.to_string()]);
        Self::start(command, folder, "mysql", host, "ready for connections").await
    }

    /// It takes any password.
    pub async fn mariadb(host: IpAddr, connections: u32) -> Self {
        let folder = folder_with_certificate(host);
        folder.write("create.sql", "create database shop;\n");
        const START: &str = r#"
            base=$(dirname "$0")/.. && mkdir data && export LD_LIBRARY_PATH="$base/lib/$(uname -m)-linux-gnu" &&
            exec "$0" --no-defaults "--basedir=$base" "--user=$(id -un)" "--datadir=$PWD/data" "--tmpdir=$PWD" \
                "--bind-address=$1" "--max-connections=$2" "--socket=$PWD/socket" "--init-file=$PWD/create.sql" \
                --innodb-log-file-size=8M --innodb-use-native-aio=0 --skip-grant-tables --skip-name-resolve \
                "--ssl-cert=$PWD/certificate.pem" "--ssl-key=$PWD/key.pem""#;
        let mut command = Command::new("sh");
        command.args(["-c", START]).arg(tools::mariadbd()).args([host.to_string(), connections.to_string()]);
        Self::start(command, folder, "mysql", host, "ready for connections").await
    }

    async fn start(mut command: Command, folder: Scratch, scheme: &str, host: IpAddr, ready: &str) -> Self {
        let log = folder.join("database.log");
        let mut server = Child::spawn(command.current_dir(&folder), &log);
        let is_ready = async || {
            assert_eq!(server.exit_status(), None, "the database ended");
            fs::read_to_string(&log).ok()?.find(ready)
        };
        eventually("the database is ready", is_ready).await;
        let password = Self::PASSWORD.replace(' ', "%20");
        Self { server, folder, url: format!("{scheme}://shop:{password}@{host}/shop") }
    }

    /// Postgres, as a user who needs no TLS.
    pub fn plain_url(&self) -> String {
        self.url.replace("//shop:", "//plain:")
    }

    /// It is self-signed.
    pub fn certificate(&self) -> PathBuf {
        self.folder.join("certificate.pem")
    }
}

impl Drop for Database {
    /// A Postgres that is killed leaves a segment of shared memory behind.
    fn drop(&mut self) {
        if self.url.starts_with("postgres") {
            self.server.process.signal(Signal::QUIT);
            for _ in (0..200).take_while(|_| self.server.process.is_running()) {
                std::thread::sleep(std::time::Duration::from_millis(10));
            }
        }
    }
}

pub(crate) fn folder_with_certificate(host: IpAddr) -> Scratch {
    let folder = Scratch::under(Path::new("/dev/shm"));
    let made = rcgen::generate_simple_self_signed([host.to_string()]).expect("making a certificate");
    folder.write("certificate.pem", made.cert.pem());
    folder.write("key.pem", made.signing_key.serialize_pem());
    fs::set_permissions(folder.join("key.pem"), PermissionsExt::from_mode(0o600)).expect("hiding the key");
    folder
}
