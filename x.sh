cd ../candidate; n=$(( $(cat n 2>/dev/null || echo 0) + 1 )); echo $n > n
go(){ ./new lab run scenarios/lanternfish.toml --out run$n --settle-s 30 --set warmup_s=80 --set measure_s=50 --set tail_s=0 --set 'events=[]' --set seed=$((700+n)) > log$n 2>&1; grep 'of 130' log$n | tail -2; tail -1 log$n | grep -o '"\(violations\|pace_p50\|late_p99_ms\|cpu_ms_per_token\)":[0-9.]*' | xargs; python3 reg.py $STATS 4; }
export STATS=$PWD/st$n K4=48
case $n in
1) (sleep 140; perf record -a -F 999 -o p sleep 5) >plog 2>&1 & VARIANTS="$PWD/old K8=1 K9=8192 K1=48" go; python3 cat.py p; tail -1 plog; perf report -i p --sort sym 2>/dev/null | grep -v '^#' | head -330 | sed 's/  */ /g;s/relay_//g;s/\[\.\] //;s/%//;s/ as [a-zA-Z_:0-9]*//g;s/ - -.*//' | cut -c2-80 > syms;;
2) VARIANTS="$PWD/old K8=1 K9=80000 K1=48 MIMALLOC_PURGE_DELAY=-1" go;;
*) tail -c +$(( (n-3)*1950+1 )) syms | head -c 1950;;
esac
