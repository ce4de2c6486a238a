cd ../candidate
r() { echo -n "$2 $3 "; python3 x/trace.py $1 /tmp/$1 scenarios/$2.toml --seed $3 | grep -v '^{}\|^busy\|^MB\|^append\|^write_p50'; }
for s in 1 2 3 4 5; do r plain peak $s; r guided peak $s; done
r plain rush-hour 1; r guided rush-hour 1
export BRIEF=1
r plain quiet-zone "1 --duration 10s"
