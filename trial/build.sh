# Run in the newer checkout, with release 0.3.0's beside it as ../start.
B="cargo build -q --locked --release -p leasehold"; top=$(realpath ..); mkdir -p $top/bin
export TMPDIR=/dev/shm DO_NOT_TRACK=1 WRANGLER_SEND_METRICS=false
T="--target x86_64-unknown-linux-gnu --features flaws"
make() { $B $T --target-dir $top/t-$1 2>$top/log-$1 && cp $top/t-$1/x86*/release/leasehold $top/bin/$1; echo "$1 $? ${SECONDS}s" >>$top/times; }
(renice -n 10 $BASHPID >/dev/null
 (cd ../start && $B && cp target/release/leasehold $top/bin/old) & make thin &
 CARGO_PROFILE_RELEASE_LTO=fat CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1 make fat & wait) &
micromamba create -q -y -p $top/llvm -c conda-forge llvm-tools=22.1.2 >/dev/null &
cargo build -q --locked -p xtask 2>/dev/null & x=$!
RUSTFLAGS="-Cprofile-generate=$top/pg --cfg profiling" make gen; wait $x
printf '#!/bin/sh\nLLVM_PROFILE_FILE=%s/pg/%%p.profraw exec %s/bin/gen "$@"\n' $top $top >$top/bin/train; chmod +x $top/bin/train
target/debug/xtask bench many-tenants --binary $top/bin/train --no-floor --short --nodes 2 --rate 600 --seconds 12 >$top/log-train 2>&1
$top/llvm/bin/llvm-profdata merge --failure-mode=all -o $top/all.profdata $top/pg/[0-9]*.profraw 2>>$top/log-train && RUSTFLAGS="-Cprofile-use=$top/all.profdata" make pgo
wait
for f in quiet small prompt behind eager puts tick; do
  printf '#!/bin/sh\nLEASEHOLD_FLAW=%s exec %s/bin/thin "$@"\n' $f $top >$top/bin/$f; chmod +x $top/bin/$f
done
test -x $top/bin/thin
