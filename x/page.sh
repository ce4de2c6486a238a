#!/bin/bash
# page.sh PLAN: the first two calls run the halves of PLAN; each call prints the next 1,900 characters of its output.
n=$(($(cat /tmp/tail.n 2>/dev/null || echo 0) + 1)); echo $n >/tmp/tail.n
[ $n -gt 2 ] || bash "$1" $n >>/tmp/tail.out 2>&1
tail -c +$(((n-1)*1900+1)) /tmp/tail.out | head -c 1900
