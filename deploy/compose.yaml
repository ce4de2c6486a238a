# One node on this host. Fill in node.env, and run `docker compose up -d`.
# This file has NOT been run under Docker. docs/running/install.md says what was checked instead.
services:
  node:
    image: edgeward:0.1.0
    command: [node]
    env_file: node.env
    # Clients and other nodes connect to the host's own address, at ports 7400 and 7401.
    network_mode: host
    restart: always
    # A stopping node hands off for 20 s at most, and then lets its clients finish.
    stop_grace_period: 30s
    read_only: true
    cap_drop: [ALL]
    security_opt: ["no-new-privileges:true"]
    ulimits:
      nofile: 65536
    volumes:
      - data:/var/lib/edgeward
      - secrets:/var/lib/edgeward-secrets
      # Tells the nodes of one machine that they share it.
      - /etc/machine-id:/etc/machine-id:ro
      # The node's seal must outlast the container, or a restart beside a dead node has to wait.
      - /dev/shm:/dev/shm
      # Its counterfoil must outlast a reboot, or a volume that is put back can lose writes.
      - /var/tmp:/var/tmp

# The names are fixed, so that the node finds its volumes wherever this file is kept.
volumes:
  data: { name: edgeward-data }
  secrets: { name: edgeward-secrets }
