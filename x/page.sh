#!/bin/bash
# page.sh PLAN: the first call runs PLAN in the background; each call prints the next 1,950 characters of its output.
if [ ! -e /tmp/tail.at ]; then echo 0 >/tmp/tail.at; bash "$1" >/tmp/tail.out 2>&1; fi
at=$(cat /tmp/tail.at); tail -c +$((at+1)) /tmp/tail.out | head -c 1950; echo $((at+1950)) >/tmp/tail.at
