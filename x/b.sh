#!/bin/bash
# Each call does the next step, and prints the next piece of all output.
n=$(cat /tmp/step 2>/dev/null || echo 0); echo $((n+1)) > /tmp/step
ulimit -Sn $(ulimit -Hn); cd ../candidate; S=../start/target/release/edgeward; C=target/release/edgeward
r() { timeout 200 python3 x/r.py "$@"; }
. x/steps.sh >> /tmp/all 2>&1
at=$(cat /tmp/at 2>/dev/null || echo 0); tail -c +$((at+1)) /tmp/all | head -c 1950 > /tmp/piece; echo $((at+$(wc -c < /tmp/piece))) > /tmp/at; cat /tmp/piece
