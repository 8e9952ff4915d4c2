#!/usr/bin/env bash
# Starts another file system on loopback with four mounts, and runs a command with their paths appended.
#
#   bench/with-peer.sh seaweedfs|juicefs-etcd|juicefs-redis ./duplexfs bench small-files
#
# The peer's programs must be on PATH. Telemetry is off, and Redis syncs every write.
set -euo pipefail
peer=${1:?usage: with-peer.sh seaweedfs|juicefs-etcd|juicefs-redis COMMAND...}
shift
directory=$(mktemp -d)
# A random loopback address makes the default ports free.
ip=127.$((RANDOM % 254 + 1)).$((RANDOM % 255)).1
mounts=("$directory"/mnt/{0..3})
pids=()
mkdir -p "${mounts[@]}"

stop_peer() {
  for mount in "${mounts[@]}"; do fusermount3 -uzq "$mount" || true; done
  { kill -9 "${pids[@]}"; wait; } 2>/dev/null || true
  rm -rf "$directory"
}
trap stop_peer EXIT

start_process() {
  command -v "$1" >/dev/null || { echo "missing prerequisite: $1" >&2; exit 1; }
  "$@" >>"$directory/log" 2>&1 &
  pids+=($!)
}

wait_until() {
  for _ in {1..300}; do
    "$@" >>"$directory/log" 2>&1 && return
    sleep 0.2
  done
  tail -n 20 "$directory/log" >&2
  echo "timeout: $*" >&2
  exit 1
}

mount_seaweedfs() {
  # SeaweedFS names its Unix sockets in /tmp after the ports, so those must be unique too.
  local port=$((10000 + RANDOM % 9000))
  start_process weed server -dir="$directory" -ip="$ip" -ip.bind="$ip" -filer -filer.localSocket="$directory/filer.sock" \
    -master.port=$((port + 1)) -volume.port=$((port + 2)) -filer.port=$port \
    -master.telemetry=false -master.volumeSizeLimitMB=1024 -volume.max=32
  wait_until curl --noproxy '*' -fsS "http://$ip:$port/"
  for mount in "${mounts[@]}"; do
    mkdir "$mount.cache"
    start_process weed mount -filer="$ip:$port" -dir="$mount" -cacheDir="$mount.cache" -localSocket="$mount.sock"
  done
}

mount_juicefs() {
  local metadata_url=$1
  export MINIO_ROOT_USER=benchmark MINIO_ROOT_PASSWORD=benchmark MINIO_UPDATE=off MINIO_BROWSER=off AWS_EC2_METADATA_DISABLED=true
  start_process minio server --address "$ip:9000" "$directory/minio"
  wait_until curl --noproxy '*' -fsS "http://$ip:9000/minio/health/ready"
  wait_until juicefs --no-agent format --storage minio --bucket "http://$ip:9000/data" --access-key benchmark --secret-key benchmark "$metadata_url" benchmark
  for mount in "${mounts[@]}"; do
    # JFS_SUPERVISOR keeps the mount in the process whose pid is recorded.
    JFS_SUPERVISOR=test start_process juicefs --no-agent mount --no-usage-report --metrics "$ip:0" --cache-dir "$mount.cache" "$metadata_url" "$mount"
  done
}

case $peer in
seaweedfs)
  mount_seaweedfs
  ;;
juicefs-etcd)
  for id in 1 2 3; do
    start_process etcd --name "e$id" --data-dir "$directory/etcd$id" --initial-cluster "e1=http://$ip:2381,e2=http://$ip:2382,e3=http://$ip:2383" \
      --listen-peer-urls "http://$ip:238$id" --initial-advertise-peer-urls "http://$ip:238$id" \
      --listen-client-urls "http://$ip:237$id" --advertise-client-urls "http://$ip:237$id"
  done
  mount_juicefs "etcd://$ip:2371,$ip:2372,$ip:2373/benchmark"
  ;;
juicefs-redis)
  start_process redis-server --bind "$ip" --dir "$directory" --appendonly yes --appendfsync always
  mount_juicefs "redis://$ip:6379/1"
  ;;
*)
  echo "unknown peer $peer, expected seaweedfs, juicefs-etcd or juicefs-redis" >&2
  exit 1
  ;;
esac
for mount in "${mounts[@]}"; do wait_until mountpoint -q "$mount"; done
# The first write through a SeaweedFS mount can fail.
for mount in "${mounts[@]}"; do wait_until dd if=/dev/urandom of="$mount/warm-up-$RANDOM" bs=1M count=1 conv=fsync; done
"$@" "${mounts[@]}"
