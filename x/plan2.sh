run() { n=$1; shift; env "$@" python3 ../candidate/x/trace.py $n ../candidate/target/release/edgeward ../candidate/scenarios/peak.toml --seed 1; }
for i in 1 2; do run new A=1; run old X_OLD=1; run win X_W0=128 X_DIV=1; done; run new A=1
