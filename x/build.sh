set -e; cd ..; export CARGO_PROFILE_RELEASE_DEBUG=0 LLVM_PROFDATA=/tmp/llvm/bin/llvm-profdata
micromamba create -q -y -p /tmp/llvm -c conda-forge llvm-tools=22.1.2
sed -i 's|^profdata=.*|profdata=$LLVM_PROFDATA|' start/scripts/build-guided
for c in start candidate; do (cd $c; cargo fetch -q); done
for c in start candidate; do
(cd $c; CARGO_TARGET_DIR=/tmp/t$c nice -n 19 cargo build -q --release --bin edgeward && cp /tmp/t$c/release/edgeward /tmp/$c.plain; [ $c = start ] || { CARGO_TARGET_DIR=/tmp/t$c cargo rustc -q --release -p edgeward-cli --bin edgeward -- -Clink-arg=-Wl,-T,$PWD/x/hot.ld && cp /tmp/t$c/release/edgeward /tmp/$c.ordered; }; rm -rf /tmp/t$c) &
(cd $c; b=$(scripts/build-guided 2>/tmp/$c.log) && cp $b /tmp/$c.guided || tail -20 /tmp/$c.log; rm -rf target) &
done; wait; sync; ls /tmp/{start,candidate}.{plain,guided}
