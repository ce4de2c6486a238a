cd ../candidate
r() { echo -n "$2 $3 "; python3 x/trace.py $1 /tmp/$1 scenarios/$2.toml --seed $3 | grep -v '^{}\|^busy\|^MB\|^app\|^write_p50'; }
if [ $1 = 1 ]; then
for s in 1 2 3; do r plain peak $s; r guided peak $s; done; r plain peak 4; r plain peak 5
else
r plain rush-hour 1
BRIEF=1 r plain quiet-zone "1 --duration 8s"
timeout 200 /tmp/plain lab run scenarios/zone-loss.toml --seed 1 --out out-z 2>/dev/null | grep -v '^trace' | tr -s ' ' | tail -n 22 | cut -c1-300
fi
