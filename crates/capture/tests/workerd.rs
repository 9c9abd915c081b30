//! The library inside stock workerd: whatever an object does, the ring alone rebuilds its files.

use std::{
    collections::{BTreeMap, HashMap},
    fs,
    os::unix::fs::{FileExt, MetadataExt},
    process::Stdio,
    time::Duration,
};

use leasehold_capture::{
    Answer, Doorbell, Edit, Event, FileId, LIBRARY, LOST_TURN, Malformed, Page, Record, Ring,
    locate_functions,
};
use leasehold_model::ObjectId;
use leasehold_runtime::Tools;
use tempfile::TempDir;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{UnixListener, UnixStream},
    process::{Child, Command},
    time::{sleep, timeout},
};

const CONFIG: &str = r#"
using Workerd = import "/workerd/workerd.capnp";
const config :Workerd.Config = (
  sockets = [(name = "http", address = "unix:http", http = (), service = "worker")],
  services = [
    (name = "disk", disk = (path = ".", writable = true)),
    (name = "sink", external = (address = "unix:sink", tcp = ())),
    (name = "worker", worker = (
      modules = [(name = "worker.js", esModule = embed "worker.js")],
      compatibilityDate = "2026-12-01",
      bindings = [(name = "ROOT", durableObjectNamespace = "Root"), (name = "SINK", service = "sink")],
      durableObjectNamespaces = [(className = "Root", uniqueKey = "objects", enableSql = true)],
      durableObjectStorage = (localDisk = "disk"),
    )),
  ],
);"#;

/// A limit on file size stands in for a full disk.
const SMALL_DISK: &str = "trap '' XFSZ; ulimit -f 3000;";

#[derive(Clone, Default)]
struct State {
    files: BTreeMap<FileId, Vec<Page>>,
    alarm_ms: Option<u64>,
}

/// An object as the ring describes it. It fails at any record that the library should not have sent.
#[derive(Default)]
struct Mirror {
    committed: State,
    working: State,
    commits: usize,
    instances: u32,
    /// Whether its edits since the last commit include a removal, and whether they end with one.
    has_removal: bool,
    ends_with_removal: bool,
    /// A node commits this only once the process has answered a later call.
    has_bare_removal: bool,
    is_held: bool,
    undone: usize,
    undone_while_held: usize,
}

impl Mirror {
    fn commit(&mut self) {
        (self.committed, self.commits) = (self.working.clone(), self.commits + 1);
        (self.has_removal, self.ends_with_removal, self.has_bare_removal) = (false, false, false);
    }

    fn apply(&mut self, event: Event) {
        if let Event::Edit(_, edit) = &event {
            self.ends_with_removal = *edit == Edit::Remove;
            self.has_removal |= self.ends_with_removal;
            self.has_bare_removal = false;
        }
        let State { files, alarm_ms } = &mut self.working;
        match event {
            Event::Opened(_) => self.instances += 1,
            Event::Found { file, pages } => assert_eq!(files.get(&file).map_or(0, Vec::len), pages as usize),
            Event::Read { file, index, page } => {
                assert!(files[&file][index as usize] == *page, "page {index} of {file:?} was read altered");
            }
            Event::Closed => self.instances -= 1,
            Event::Edit(file, Edit::Page { index, old, new }) => {
                let (pages, index) = (files.entry(file).or_default(), index as usize);
                pages.resize(pages.len().max(index + 1), [0; _]);
                assert!(pages[index] == *old, "page {index} of {file:?} was not as published");
                pages[index] = *new;
            }
            Event::Edit(file, Edit::Resize { pages }) => {
                files.entry(file).or_default().resize(pages as usize, [0; _])
            }
            Event::Edit(file, Edit::Remove) => {
                files.remove(&file);
                alarm_ms.take_if(|_| file == FileId::DATABASE);
            }
            Event::Held(is_held) => assert_ne!(std::mem::replace(&mut self.is_held, is_held), is_held),
            Event::Undone { .. } => {
                self.undone += 1;
                self.undone_while_held += usize::from(self.is_held);
            }
            Event::Wanted { .. } | Event::LongTurn(_) => {}
            Event::Alarm(time) => *alarm_ms = time,
            Event::Commit => {
                assert!(!self.ends_with_removal, "a removal alone was committed with no check");
                self.commit();
            }
            Event::BareRemoval => {
                assert!(self.has_removal, "plain writes were left to a check");
                self.has_bare_removal = true;
            }
        }
    }
}

struct Workerd {
    process: Child,
    folder: TempDir,
    ring: Ring,
    doorbell: Doorbell,
    mirrors: HashMap<ObjectId, Mirror>,
}

impl Workerd {
    /// Starts workerd after some shell commands.
    async fn start(setup: &str) -> Self {
        let folder = TempDir::new().unwrap();
        fs::write(folder.path().join("capture.so"), LIBRARY).unwrap();
        fs::write(folder.path().join("config.capnp"), CONFIG).unwrap();
        fs::write(folder.path().join("worker.js"), include_str!("worker.js")).unwrap();
        let (ring, doorbell, [memory, bell]) = Ring::new().unwrap();
        let serve = "serve config.capnp --experimental --multithreaded=off";
        let program = Tools::new(Tools::default_cache()).workerd().await.unwrap();
        let process = Command::new("sh")
            .args(["-c", &format!("{setup} LD_PRELOAD=./capture.so exec \"$0\" {serve} 3<&0 4>&1 <&2 >&2")])
            .arg(&program)
            .envs([locate_functions(&program).unwrap()])
            .current_dir(&folder)
            .stdin(Stdio::from(memory))
            .stdout(Stdio::from(bell))
            .kill_on_drop(true)
            .spawn()
            .unwrap();
        let mut workerd = Self { process, folder, ring, doorbell, mirrors: HashMap::new() };
        while UnixStream::connect(workerd.folder.path().join("http")).await.is_err() {
            assert!(workerd.process.try_wait().unwrap().is_none(), "workerd did not start");
            sleep(Duration::from_millis(10)).await;
        }
        workerd
    }

    fn drain(&mut self) {
        let answerer = self.ring.answerer();
        let apply = |record: Record| {
            if matches!(record.event, Event::Wanted { .. }) {
                answerer.answer(Answer::WholeFile);
            }
            self.mirrors.entry(record.object).or_default().apply(record.event);
            Ok::<_, Malformed>(())
        };
        self.ring.drain(apply).unwrap();
    }

    async fn call(&mut self, path: &str) -> String {
        let socket = self.ask(path).await;
        self.answer(socket).await.expect("an answer")
    }

    async fn connect(&self) -> UnixStream {
        UnixStream::connect(self.folder.path().join("http")).await.unwrap()
    }

    async fn ask(&self, path: &str) -> UnixStream {
        ask_on(self.connect().await, path).await
    }

    /// The ring is drained only when it is full, and once the answer has come.
    async fn answer(&mut self, mut socket: UnixStream) -> Option<String> {
        let mut answer = vec![0; 4096];
        let length = loop {
            tokio::select! {
                length = socket.read(&mut answer) => break length.unwrap(),
                () = self.doorbell.starved() => self.drain(),
            }
        };
        self.drain();
        let answer = str::from_utf8(&answer[..length]).unwrap();
        answer.split_once("\r\n\r\n").map(|(_, body)| body.to_owned())
    }

    /// Flips a bit in every 64 KiB of the large files that have no name.
    fn alter_scratch_files(&self) {
        let open = fs::read_dir(format!("/proc/{}/fd", self.process.id().unwrap())).unwrap();
        for path in open.map(|entry| entry.unwrap().path()) {
            let is_scratch = |file: &fs::Metadata| file.nlink() == 0 && file.len() > 10 << 20;
            let Some(found) = fs::metadata(&path).ok().filter(is_scratch) else { continue };
            if fs::read_link(&path).unwrap().to_string_lossy().contains("memfd:") {
                continue;
            }
            let file = fs::File::options().read(true).write(true).open(path).unwrap();
            for at in (1 << 16..found.len()).step_by(1 << 16) {
                let mut bytes = [0; 33];
                // Amid a row's zeros, where SQLite itself would notice nothing.
                if file.read_exact_at(&mut bytes, at).is_ok() && bytes == [0; 33] {
                    file.write_all_at(&[1], at + 16).unwrap();
                }
            }
        }
    }

    async fn id(&mut self, name: &str) -> ObjectId {
        self.call(&format!("{name}/id")).await.parse().unwrap()
    }

    /// The object once a later call has shown that the event loop has polled.
    async fn mirror(&mut self, name: &str) -> &mut Mirror {
        let id = self.id(name).await;
        let mirror = self.mirrors.entry(id).or_default();
        if mirror.has_bare_removal {
            mirror.commit();
        }
        mirror
    }

    /// Restores an object's mirror under another name, and checks that the two read alike.
    async fn check_against_copy(&mut self, name: &str, copy: &str) {
        let state = self.mirror(name).await.committed.clone();
        let alarm = state.alarm_ms.map_or("none".into(), |time| time.to_string());
        assert_eq!(self.call(&format!("{name}/alarmTime")).await, alarm, "{copy}");
        let id = self.id(copy).await;
        let path = |file: &FileId| format!("objects/{id}{}", file.suffix());
        for (file, pages) in &state.files {
            fs::write(self.folder.path().join(path(file)), pages.as_flattened()).unwrap();
        }
        self.mirror(copy).await.working = state;
        let expected = self.call(&format!("{name}/contents")).await;
        assert!(expected.starts_with('['), "{expected}");
        assert_eq!(self.call(&format!("{copy}/contents")).await, expected, "{copy}");
        self.call(&format!("{copy}/clear")).await;
    }
}

async fn ask_on(mut socket: UnixStream, path: &str) -> UnixStream {
    let request = format!("GET /{path} HTTP/1.1\r\nHost: test\r\nConnection: close\r\n\r\n");
    socket.write_all(request.as_bytes()).await.unwrap();
    socket
}

#[tokio::test]
async fn the_ring_rebuilds_an_object_after_every_step() {
    let mut workerd = Workerd::start("").await;
    for seed in 0..300 {
        let answer = workerd.call(&format!("object/step/{seed}")).await;
        assert!(answer == "undefined" || answer.contains("abort()"), "step {seed}: {answer}");
        workerd.check_against_copy("object", &format!("after-step-{seed}")).await;
    }
    assert_eq!(workerd.mirror("object").await.undone, 0);
}

#[tokio::test]
async fn a_commit_is_published_before_its_answer() {
    let mut workerd = Workerd::start("").await;
    for object in 0..200 {
        let id = workerd.id(&object.to_string()).await;
        workerd.call(&format!("{object}/put")).await;
        assert_eq!(workerd.mirrors[&id].commits, 1);
    }
}

#[tokio::test]
async fn a_commit_may_be_far_larger_than_the_ring() {
    let mut workerd = Workerd::start("").await;
    workerd.call("object/large/40").await;
    assert_eq!(workerd.mirror("object").await.commits, 1);
    workerd.check_against_copy("object", "copy").await;
}

#[tokio::test]
async fn an_altered_scratch_file_ends_the_process_before_any_commit_or_answer() {
    for (method, is_altered) in [("sort", false), ("transact", false), ("sort", true), ("transact", true)] {
        let mut workerd = Workerd::start("ulimit -c 0;").await;
        let socket = workerd.ask(&format!("object/{method}")).await;
        while workerd.call("paused").await != "true" {
            sleep(Duration::from_millis(10)).await;
        }
        if is_altered {
            workerd.alter_scratch_files();
        }
        let _resuming = workerd.ask("resume").await;
        let answer = workerd.answer(socket).await;
        assert_eq!(answer.as_deref(), (!is_altered).then_some("20000"), "{method}");
        if is_altered {
            assert!(!workerd.process.wait().await.unwrap().success());
            assert!(workerd.mirrors.values().all(|mirror| mirror.commits == 0));
        }
    }
}

#[tokio::test]
async fn reading_a_missing_object_stores_nothing() {
    let mut workerd = Workerd::start("").await;
    assert_eq!(workerd.call("object/alarmTime").await, "none");
    workerd.call("object/clear").await;
    workerd.call("object/abort").await;
    let mirror = workerd.mirror("object").await;
    assert_eq!((mirror.commits, mirror.instances), (0, 0));
    assert_eq!(fs::read_dir(workerd.folder.path().join("objects")).unwrap().count(), 0);
}

#[tokio::test]
async fn a_database_that_has_only_a_view_is_saved() {
    let mut workerd = Workerd::start("").await;
    workerd.call("object/makeViews").await;
    let files = &workerd.mirror("object").await.committed.files;
    assert_eq!(Vec::from_iter(files.values().map(Vec::len)), [1, 1, 1]);
    workerd.call("object/abort").await;
    assert_eq!(workerd.call("object/readViews").await, r#"[[{"it":42}],[{"it":42}]]"#);
}

#[tokio::test]
async fn deleting_everything_and_writing_again_is_one_commit() {
    let mut workerd = Workerd::start("").await;
    workerd.call("object/large/1").await;
    let id = workerd.id("object").await;
    workerd.call("object/replaceAll").await;
    assert_eq!(workerd.mirrors[&id].commits, 2);
    assert_eq!(workerd.mirror("object").await.commits, 2);
    workerd.call("object/clear").await;
    assert!(workerd.mirror("object").await.committed.files.is_empty());
}

/// Each with whether it changes anything, in the database that `prepare` makes.
const WRITES: [(&str, bool); 12] = [
    ("sameValue", false),
    ("missingKey", false),
    ("ignoredRow", false),
    ("noRows", false),
    ("newValue", true),
    ("alarm", true),
    ("view", true),
    ("sameTableAgain", true),
    ("allRows", true),
    ("textIndex", true),
    ("unfinishedStatement", true),
    ("orRollback", true),
];

#[tokio::test]
async fn a_reset_loses_a_turn_only_if_that_changed_something() {
    let mut workerd = Workerd::start("").await;
    for (write, is_change) in WRITES {
        workerd.call(&format!("{write}/prepare")).await;
        workerd.call(&format!("{write}/writeAndAbort/{write}")).await;
        assert_eq!(workerd.mirror(write).await.undone, usize::from(is_change), "{write}");
    }
}

#[tokio::test]
async fn a_write_that_is_deleted_in_its_own_turn_is_not_lost() {
    let mut workerd = Workerd::start("").await;
    workerd.call("object/put").await;
    workerd.call("object/putAndClear").await;
    let mirror = workerd.mirror("object").await;
    assert_eq!((mirror.undone, mirror.committed.files.len()), (0, 0));
}

#[tokio::test]
async fn a_removal_is_saved_after_a_reset_only_if_its_turn_lost_nothing() {
    for (write, is_change) in WRITES {
        let mut workerd = Workerd::start("").await;
        workerd.call("object/prepare").await;
        let (id, before) = (workerd.id("object").await, workerd.mirror("object").await.committed.clone());
        let socket = workerd.ask(&format!("object/removeWriteAndAbort/{write}")).await;
        workerd.answer(socket).await;
        if is_change {
            assert_eq!(workerd.process.wait().await.unwrap().code(), Some(LOST_TURN), "{write}");
            workerd.drain();
            let mirror = &workerd.mirrors[&id];
            assert!(mirror.committed.files == before.files && !mirror.has_bare_removal, "{write}");
        } else {
            assert_eq!(
                workerd.mirror("object").await.committed.files.len(),
                before.files.len() - 1,
                "{write}"
            );
        }
    }
}

#[tokio::test]
async fn a_transaction_that_follows_a_removal_does_not_hold_it_in_a_busy_process() {
    let mut workerd = Workerd::start("").await;
    workerd.call("object/prepare").await;
    let id = workerd.id("object").await;
    let _waiting = workerd.ask("object/removeAndWaitBusily").await;
    while !workerd.mirrors[&id].has_bare_removal {
        timeout(Duration::from_secs(20), workerd.doorbell.records()).await.expect("the removal is held");
        workerd.drain();
    }
}

#[tokio::test]
async fn the_doorbell_rings_for_a_commit_with_no_output() {
    let mut workerd = Workerd::start("").await;
    let id = workerd.id("object").await;
    workerd.call("object/soon").await;
    while workerd.mirrors[&id].committed.alarm_ms.is_some() {
        timeout(Duration::from_secs(30), workerd.doorbell.records()).await.expect("no doorbell");
        workerd.drain();
    }
    assert!(workerd.mirrors[&id].commits >= 2);
}

#[tokio::test]
async fn a_write_with_no_room_fails_and_changes_nothing() {
    let mut workerd = Workerd::start(SMALL_DISK).await;
    assert!(workerd.call("object/large/3").await.starts_with("error"));
    assert_eq!(workerd.call("object/large/1").await, "undefined");
    assert!(workerd.call("object/large/3").await.starts_with("error"));
    assert_eq!(workerd.mirror("object").await.commits, 1);
    workerd.check_against_copy("object", "copy").await;
}

#[tokio::test]
async fn a_commit_with_no_room_is_known_as_lost_before_its_output_is_let_go() {
    let mut workerd = Workerd::start(SMALL_DISK).await;
    workerd.call("object/put").await;
    let _sink = UnixListener::bind(workerd.folder.path().join("sink")).unwrap();
    assert!(workerd.call("object/tellOfLarge").await.starts_with("error"));
    let mirror = workerd.mirror("object").await;
    assert_eq!((mirror.undone_while_held, mirror.is_held, mirror.commits), (1, false, 1));
    workerd.check_against_copy("object", "copy").await;
}

#[tokio::test]
async fn nothing_is_deleted_when_what_replaces_it_has_no_room() {
    let (no_space, no_descriptors) = ("--fsize=1000000", "--nofile=3");
    // The first fails as it commits, and the second before that, as it leaves memory.
    for (replace, limit) in [
        ("replaceWithLarge/3", no_space),
        ("replaceWithLarge/9", no_space),
        ("clone", no_space),
        ("replaceWithSorted", no_space),
        ("replaceAll", no_descriptors),
    ] {
        let mut workerd = Workerd::start("trap '' XFSZ; ulimit -c 0;").await;
        // It is accepted before the calls that follow, while there are descriptors.
        let socket = workerd.connect().await;
        workerd.call("object/put").await;
        if limit == no_space {
            workerd.call("object/fillFacets").await;
        }
        let (id, before) = (workerd.id("object").await, workerd.mirror("object").await.committed.clone());
        let pid = workerd.process.id().unwrap().to_string();
        assert!(Command::new("prlimit").args([limit, "--pid", &pid]).status().await.unwrap().success());

        let socket = ask_on(socket, &format!("object/{replace}")).await;
        assert_eq!(workerd.answer(socket).await, None, "{replace}");
        assert!(workerd.mirrors[&id].committed.files == before.files, "{replace}");
        assert!(!workerd.mirrors[&id].has_bare_removal, "{replace}");
    }
}

#[tokio::test]
async fn a_write_into_a_folder_that_has_gone_ends_the_process_with_no_answer() {
    let mut workerd = Workerd::start("ulimit -c 0;").await;
    assert_eq!(workerd.call("object/alarmTime").await, "none");
    let entries = fs::read_dir(workerd.folder.path()).unwrap().map(|entry| entry.unwrap().path());
    entries.filter(|path| path.is_dir()).for_each(|folder| fs::remove_dir_all(folder).unwrap());
    let socket = workerd.ask("object/large/1").await;
    assert_eq!(workerd.answer(socket).await, None);
    assert!(!workerd.process.wait().await.unwrap().success());
}

#[tokio::test]
async fn descriptors_do_not_grow_with_open_objects() {
    let mut workerd = Workerd::start("ulimit -n 600;").await;
    for object in 0..700 {
        // Closing moves the database to its file, so that reopening needs a descriptor.
        for method in ["put", "abort", "soon"] {
            let answer = workerd.call(&format!("{object}/{method}")).await;
            assert!(answer == "undefined" || method == "abort", "{answer}");
        }
    }
    workerd.call("0/large/1").await;
    workerd.check_against_copy("0", "copy").await;
}

#[tokio::test]
async fn a_new_instance_can_write_while_a_broken_one_still_has_the_database_open() {
    for setup in ["", SMALL_DISK] {
        let mut workerd = Workerd::start(setup).await;
        for bytes in [10, 100_000] {
            assert_eq!(workerd.call(&format!("{bytes}/resetWhileBusy/{bytes}")).await, "2");
            assert_eq!(workerd.call(&format!("{bytes}/deleteBusyFacet")).await, "undefined");
            workerd.check_against_copy(&bytes.to_string(), &format!("copy-{bytes}")).await;
        }
    }
}

/// With SQLite's defaults it takes about 250.
#[tokio::test]
async fn a_small_object_takes_under_190_kilobytes() {
    let mut workerd = Workerd::start("").await;
    let status = format!("/proc/{}/status", workerd.process.id().unwrap());
    let kilobytes = || -> u64 {
        let status = fs::read_to_string(&status).unwrap();
        status.split_once("RssAnon:").unwrap().1.split_whitespace().next().unwrap().parse().unwrap()
    };
    workerd.call("first/put").await;
    let before = kilobytes();
    for object in 0..500 {
        workerd.call(&format!("{object}/put")).await;
    }
    let each = kilobytes().saturating_sub(before) / 500;
    assert!(each < 190, "{each} KB");
}
