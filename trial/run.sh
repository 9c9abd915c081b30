# Four clusters at a time, on eight cores each, which rotate.
export TMPDIR=/dev/shm DO_NOT_TRACK=1 WRANGLER_SEND_METRICS=false
top=$(realpath ..); echo >>../runs; n=$(wc -l <../runs)
four() { how=$1; shift; i=$((n / 2)); echo "== $how"
  for v in "$@"; do c=$((i++ % 4 * 8))
    (timeout 80 ../candidate/target/debug/xtask bench $how --binary $top/bin/$v --no-floor --short --cores $c-$((c + 7)) >/dev/null 2>../out-$v
     echo "$v rc=$? $(grep -E '^  [a-z].*(p50|p99 |CPU us/|in the node|puts/s)' ../out-$v | sed 's/.*: //' | paste -sd' ')") &
  done; wait; }
many="many-tenants --nodes 1 --rate 1000 --seconds 14"
if [ $((n % 2)) = 1 ]; then four "slow-store --seconds 8" old thin behind eager; else four "$many" old thin fat pgo; fi
[ $n = 1 ] && cat ../times && tail -n2 ../log-train | cut -c1-200; true
