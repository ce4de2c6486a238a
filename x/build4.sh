set -e
cargo fetch -q
(CARGO_TARGET_DIR=/tmp/pt CARGO_PROFILE_RELEASE_DEBUG=0 cargo build -q --release --bin edgeward && cp /tmp/pt/release/edgeward /tmp/plain && rm -r /tmp/pt) &
micromamba create -q -y -p /tmp/llvm -c conda-forge llvm-tools=22.1.2
cp $(CARGO_PROFILE_RELEASE_DEBUG=0 LLVM_PROFDATA=/tmp/llvm/bin/llvm-profdata scripts/build-guided 2>/tmp/guided.log) /tmp/guided || tail -20 /tmp/guided.log
wait; rm -rf target; sync
