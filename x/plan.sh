cd ../candidate; ls /tmp/start.* /tmp/candidate.*|xargs; readelf -SW /tmp/candidate.split | grep '\.text' | awk '{print $(NF-9),$(NF-5)}' | xargs
python3 x/ab.py /tmp/candidate.plain /tmp/candidate.ordered
python3 x/ab.py /tmp/candidate.guided /tmp/candidate.split
JOBS="peak:split rush-hour:split" bash x/cmd.sh
cd ../start; X="--duration 5s" JOBS=peak:guided bash ../candidate/x/cmd.sh
df -h . | tail -1
