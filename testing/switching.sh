#!/bin/bash
# A trial on 32 cores. `build`, and then one run for each number from 0 to 5.
cd $(dirname $0)/..; r=$PWD
if [ $1 = build ]; then
  micromamba create -y -q --override-channels -c conda-forge -p $r/mm minio-server jemalloc &
  cargo build -q --release -p leasehold -p leasehold-check --target-dir t0 &
  export CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1
  timeout 330 cargo build -q --release -p leasehold --target-dir t1 &
  CARGO_PROFILE_RELEASE_OPT_LEVEL=s timeout 330 cargo build -q --release -p leasehold --target-dir t2 &
  wait; test -e t0/release/leasehold; exit
fi
export TMPDIR=/dev/shm PATH=$PATH:$r/mm/bin
run() { t=$1; shift; python3 testing/switching.py --bin $r/$t/release/leasehold --check $r/t0/release/leasehold-check --warm 21 "$@" 2>&1 | tail -12 | cut -c1-130; }
sets=("base k0=0 nho.b ho.b k1=2000 k1=10000 ho.nice=19 ho.nice=19+k1=10000 nho.b+k1=2000 k3=10000"
      "base h.c=01+o.c=23 n.c=0+ho.c=123+k1=50000 n.c=01+h.c=123+o.c=023 k2=300+k1=2000 ho.slice=500 ho.slice=20000 n.slice=300+k1=2000 k4 ho.nice=0")
run t0 --nodes 0-3,4-7,8-11 --store 12-14 --rest 15-16 --rate 4800 --rounds 2 --modes "${sets[$1 % 2]}" >a.txt &
variants=("t0 X=1" "t0 X=1 setarch -R" "t1 X=1" "t2 X=1" "t0 LIBC_MALLOC=1" "t0 LIBC_MALLOC=1 env LD_PRELOAD=$r/mm/lib/libjemalloc.so.2")
for i in 0 1 2; do
  read t e w <<<"${variants[$1 % 2 * 3 + (i + $1 / 2) % 3]}"; c=$((17 + 5 * i))
  (echo $t $e ${w::14}; RATIOS=1 run $t --env $e --wrap "$w" --port $((20100 + 100 * i)) --nodes $c-$((c + 3)) --rest $((c + 4)) --rate 1500 --rounds 20) >b$i.txt &
done
wait; cat a.txt b?.txt
