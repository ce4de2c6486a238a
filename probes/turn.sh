#!/bin/bash
# Each call runs the next argument. A + joins several.
turn=$(cat ../turn 2>/dev/null || echo 0); echo $((turn + 1)) > ../turn; [ $turn -lt $# ] || exit 0; shift $turn
cd ../candidate; for it in ${1//+/ }; do probes/run.sh $it; done
