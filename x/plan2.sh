cd ../candidate
r() { echo "SET=$SET $*"; python3 x/trace.py c target/release/edgeward scenarios/$1.toml --seed "${@:2}"; }
M="0=0 0=1 0=2 0=3 0=4"
SET=1=0 SLOTS=$M r peak 2
SET=1=1 SLOTS=$M r peak 2
SET=1=1,0=0 r peak 1
SET=1=0,0=1 r peak 1
END=41 SET=1=1 SLOTS="0=2 0=2,2=450 0=1 0=1,2=450 0=1,2=850 0=2,2=850" r peak 2 --duration 36s
