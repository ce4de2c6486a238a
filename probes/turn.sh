#!/bin/bash
# Each call runs the next argument, in which a + joins several runs, and prints the next page of the output.
cd ../candidate; turn=$(cat ../turn 2>/dev/null || echo 0); echo $((turn + 1)) > ../turn; touch ../text
if [ $turn -lt $# ]; then shift $turn; for it in ${1//+/ }; do probes/run.sh $it; done >> ../text 2>&1; fi
head -c 1950 ../text; tail -c +1951 ../text > ../rest; mv ../rest ../text
