cd ../candidate
r() { echo -n "$1 $2 "; python3 x/trace.py c target/release/edgeward scenarios/$1.toml --seed $2 | grep -v '^{}\|^busy'; }
r rush-hour 1; r peak 1
END=35 MEM=1 r rush-hour "2 --duration 30s"
cat /sys/block/vda/queue/{write_cache,fua,scheduler}
