"""A trial: one cluster under a steady on-sale, with a setting changed every few seconds."""
import argparse, math, ctypes, glob, json, os, random, re, resource, shutil, signal, statistics as st, struct, subprocess, sys, tempfile, time, urllib.request
from pathlib import Path
p = argparse.ArgumentParser()
for f, v in dict(rate=1200, warm=30, step=3, rounds=4, functions=100, port=20000, budget=11000).items(): p.add_argument("--" + f, type=int, default=v)
for f, v in dict(bin="", check="", nodes="0-3", rest="0-3", store="", modes="base", wrap="", during="", env="").items(): p.add_argument("--" + f, default=v)
a = p.parse_args()
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
d = Path(tempfile.mkdtemp(dir=os.environ.get("TMPDIR", "/dev/shm"))); procs = []; port = a.port
def addr():
    global port; port += 1; return f"127.0.0.1:{port}"
def cores(t): lo, _, hi = t.partition("-"); return list(range(int(lo), int(hi or lo) + 1))
store = addr()
os.environ.update(AWS_ACCESS_KEY_ID="trialkey", AWS_SECRET_ACCESS_KEY="trialsecret1", AWS_REGION="us-east-1", AWS_ENDPOINT_URL="http://" + store, LEASEHOLD_SECRET="ab" * 32,
    LEASEHOLD_BUCKET="s3://bkt", MINIO_ROOT_USER="trialkey", MINIO_ROOT_PASSWORD="trialsecret1", MINIO_UPDATE="off", MINIO_BROWSER="off", MINIO_CALLHOME_ENABLE="off", KNOBS=str(d / "knobs"))
os.environ.update(e.split("=") for e in a.env.split())
def start(name, on, *w):
    log = open(d / f"{name}.log", "w"); procs.append(subprocess.Popen(["taskset", "-c", on, *map(str, w)], cwd=d, stdout=log, stderr=log)); return procs[-1]
def read(path):
    try: return open(path).read()
    except OSError: return ""
def threads(pid):
    try: return [int(t) for t in os.listdir(f"/proc/{pid}/task")]
    except OSError: return []
kinds, loads = {}, {}
def family(node):
    yield "n", node
    for t in threads(node):
        for k in map(int, read(f"/proc/{node}/task/{t}/children").split()):
            if k not in kinds: kinds[k] = "o" if "LEASEHOLD" in read(f"/proc/{k}/environ") or "CAPTURE" in read(f"/proc/{k}/environ") else "h"
            yield kinds[k], k
def usage():
    u = dict(n=0, h=0, o=0, sleeps=0, at=time.time())
    for node in nodes:
        for kind, pid in family(node):
            try: u[kind, pid] = time.clock_gettime(((~pid) << 3) | 2)
            except OSError: pass
        for t in threads(node): u["sleeps", t] = sum(map(int, re.findall(r"\nvoluntary_ctxt_switches:\s+(\d+)", read(f"/proc/{node}/task/{t}/status")))) / 1e6
    return u
libc = ctypes.CDLL(None)
is_huge = set()
def huge(pid, wanted):
    """Collapses a process's heaps into huge pages, or splits them again."""
    if wanted == (pid in is_huge): return
    is_huge.symmetric_difference_update({pid}); H = 2 << 20
    try: fd = os.pidfd_open(pid)
    except OSError: return
    for lo, hi in re.findall(r"(\w+)-(\w+) rw-p 0+ 00:00 0 *\n", read(f"/proc/{pid}/maps")):
        lo, hi = (int(lo, 16) + H - 1) & -H, int(hi, 16) & -H
        if lo < 0x7e << 40:
            for at in range(lo, min(hi, lo + 128 * H), H): libc.syscall(440, fd, struct.pack("QQ", at, H if wanted else 4096), 1, 25 if wanted else 20, 0)
    os.close(fd)
def apply(mode):
    """k3=5 is a switch in the node. n, h, o are the node, handlers and objects: .b batch, .nice, .slice in us, .c cores."""
    s = dict((w.split("=") + ["1"])[:2] for w in mode.split("+"))
    (d / "k").write_text(" ".join(s.get(f"k{i}", "0" if i else "1") for i in range(16))); (d / "k").rename(d / "knobs")
    if "." not in a.modes: return
    def get(kind, what, default): return next((v for k, v in s.items() if k.endswith("." + what) and kind in k.split(".")[0]), default)
    for node, on in zip(nodes, a.nodes.split(",")):
        on = cores(on)
        for kind, pid in family(node):
            huge(pid, bool(get(kind, "huge", 0)))
            c = get(kind, "c", None); c = [on[int(i)] for i in c] if c else on
            if get(kind, "pin", 0): c = [c[hash(str(pid)) % len(c)]]
            nice = int(get(kind, "nice", 0 if kind == "n" else 5))
            if get(kind, "hot", 0): nice = max(0, nice - round(math.log(max(1, loads.get(pid, 0) / float(get(kind, "hot", 0))), 1.25)))
            attr = struct.pack("IIQiIQQQ", 48, 3 * int(get(kind, "b", 0)), 0, nice, 0, 1000 * int(get(kind, "slice", 0)), 0, 0)
            for t in threads(pid):
                try: os.sched_setaffinity(t, c); libc.syscall(314, t, attr, 0)
                except OSError: pass
try:
    (d / "minio/bkt").mkdir(parents=True); start("minio", a.store or a.rest, "minio", "server", "--quiet", "--address", store, "minio"); time.sleep(1.5)
    start("coordinator", a.rest, a.bin, "coordinator", "--name", "c", "--peer-listen", addr(), "--coordinator-admin-listen", addr())
    nodes, doors, admins = [], [], []
    for i, on in enumerate(a.nodes.split(",")):
        doors.append(addr()); admins.append(addr())
        nodes.append(start(f"n{i}", on, *a.wrap.split(), a.bin, "node", "--name", f"n{i}", "--listen", doors[-1], "--admin-listen", admins[-1], "--peer-listen", addr(), "--data", f"n{i}", "--memory-budget-mb", a.budget).pid)
    for admin in admins:
        for _ in range(300):
            try: urllib.request.urlopen(f"http://{admin}/ready"); break
            except OSError: time.sleep(.1)
        else: sys.exit(read(d / "n0.log")[-1500:])
    run = lambda *w: subprocess.run(list(map(str, w)), cwd=d, capture_output=True, text=True, check=True).stdout
    os.sched_setaffinity(0, cores(a.rest)); time.sleep(1)
    run(a.bin, "cluster-file", "c.json", "--admin-url", "http://" + admins[0])
    (d / "hosts").write_text(run(a.check, "populate", "--cluster", "c.json", "--tenants", 6 * len(nodes), "--functions", a.functions * len(nodes)))
    modes = a.modes.split(); plan = [m for r in range(a.rounds) for m in random.sample(modes, len(modes))]; at = int(time.time()) + 2
    load = start("load", a.rest, a.check, "on-sale", "--nodes", ",".join(doors), "--hosts", "@hosts", "--events", 1, "--host-skew", .99, "--rate", a.rate, "--ramp", a.warm * 2 // 3,
        "--start-at", at, "--seconds", a.warm + a.step * len(plan), "--patience-ms", 3000, "--audit-every", 50, "--summary", "s.zst")
    apply(modes[0]); seen = {m: [] for m in modes}; until = lambda t: time.sleep(max(0, at + t - time.time()))
    for i, m in enumerate(plan):
        t = a.warm + i * a.step; until(t - .3); apply(m); until(t + .2); before = usage()
        if a.during and i == 0: subprocess.Popen(a.during, shell=True, env=dict(os.environ, NODES=",".join(map(str, nodes)), ALL=",".join(str(p) for n in nodes for _, p in family(n)), DIR=str(d), ADMIN=admins[0]))
        until(t + a.step - .5); after = usage(); row = dict(n=0, h=0, o=0, sleeps=0, t=t)
        for k, v in after.items():
            if type(k) is tuple: row[k[0]] += (v - before.get(k, 0)) * 1e6 / (after["at"] - before["at"])
            if type(k) is tuple and k[0] in "ho": loads[k[1]] = (v - before.get(k, 0)) * 100 / (after["at"] - before["at"])
        seen[m].append(row)
    count = sum(1 for n in nodes for _ in family(n)) // len(nodes); rss = re.search(r"VmRSS:\s+(\d+)", read(f"/proc/{nodes[0]}/status"))[1]
    code = load.wait(); lines = [l.split() for l in run(a.check, "merge", "s.zst", "--timeline", 1).splitlines()]
    sec = {int(l[0]): list(map(float, l[1:])) for l in lines if len(l) == 7 and l[0].isdigit() and l[1].isdigit()}
    print(f"{a.rate}/s rc {code} procs {count} rss {int(rss) >> 10}", *(f"{l[0]} p50 {l[6]} p99 {l[7]}" for l in lines if l and l[0] in ("reads", "writes")), "| all n h o sleeps r99 w99")
    for m, rows in seen.items():
        for r in rows:
            rate = max(1, st.mean(sec[r["t"] + s][0] for s in range(a.step)))
            for k in ("n", "h", "o", "sleeps"): r[k] /= rate
            r["all"] = r["n"] + r["h"] + r["o"]
        tail = lambda c: st.median(sec[r["t"] + s][c] for r in rows for s in range(a.step))
        print(m, *(f"{st.median(r[k] for r in rows):.{int(k == 'sleeps')}f}" for k in ("all", "n", "h", "o", "sleeps")), f"{tail(4):.0f} {tail(5):.0f}", *(f"{k}/o={st.median(r[k] / r['o'] for r in rows):.3f}" for k in "nh" if os.environ.get("RATIOS")), flush=True)
finally:
    for q in procs: q.kill()
    time.sleep(1); shutil.rmtree(d, ignore_errors=True)
