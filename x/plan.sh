cd ../candidate
r() { echo -n "$1 $2 $SET $HOG "; python3 x/trace.py c target/release/edgeward scenarios/$1.toml --seed $2 | grep -v '^{}\|^busy'; }
SET=4=1024 r peak 1
SET=4=0 r peak 1
M="0=0 0=1 0=2 6=1 6=2 2=400 0=1,2=400 0=2,6=1"
BRIEF=1 SET=7=1 SLOTS=$M r peak 2
BRIEF=1 HOG=400 END=45 SLOTS=$M r peak "2 --duration 40s"
SET=4=1024 r rush-hour 1
