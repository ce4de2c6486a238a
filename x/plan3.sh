cd ../candidate
r() { echo "SET=$SET $*"; python3 x/trace.py c target/release/edgeward scenarios/$1.toml --seed "${@:2}"; }
export END=35 SLOTS="0=0 0=1 4=1100 2=400,4=1100 2=900 2=450"
for v in 0,1 1,1 1,3 0,3 0,2 1,2; do SET=1=${v%,*} r peak ${v#*,} --duration 30s; done
SET=1=1 r rush-hour 1 --duration 30s
