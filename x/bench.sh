#!/bin/bash
# One run of the benchmark: bench.sh
n=$(cat ../count 2>/dev/null || echo 0); echo $((n+1)) > ../count
ulimit -Sn $(ulimit -Hn)
export EDGEWARD=$(ls $PWD/target/*/release/edgeward) DATA=$PWD SETTLE=0.5 SLOT=0.8
B=9=500,15=2
case $n in
0) ALWAYS=20=1,$B DETAIL=thread,handed python3 x/slots.py peak 8 thread ring:19=1 drain:19=2 async:19=3 aio:19=6 handed:19=7 handed21:19=7,21=1;;
1) ALWAYS=19=7 DETAIL=b500 python3 x/slots.py peak 5 naps beat:8=1 beat15:8=1,15=2 free15:8=2,15=2 half:8=2,15=2,6=15 timer:9=500 look:9=500,15=1 b500:$B tick500:8=500,15=2 b400:9=400,15=2 b650:9=650,15=2 none:8=3;;
2) ALWAYS=20=1 DETAIL=thread python3 x/slots.py peak 6 naps naps-handed:19=7 thread:$B ring:19=1,$B async:19=3,$B aio:19=6,$B handed:19=7,$B;;
esac
exit 0
