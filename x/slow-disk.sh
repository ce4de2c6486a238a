A="--set cluster.zones=1 --set partitions.regional_share=0 --set cluster.nodes_per_site=[1] --set partitions.count=3000 --set load.writes_per_s=${W:-9000} --set load.hot_writes_per_s=${H:-4000} --set moves.per_min=0 --set partitions.big=0 --seed 2"
END=17 MEM=1 python3 /tmp/peak/trace.py a $1 /work/team/wt/peak/scenarios/peak.toml --duration 12s $A
