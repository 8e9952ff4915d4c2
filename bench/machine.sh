#!/usr/bin/env bash
# Starts one machine's part of a benchmark cluster, and returns. docs/benchmarks.md has an example.
set -euo pipefail

usage() {
  cat >&2 <<TEXT
usage: $0 certificates TLS_ROOT MAX_MEMBERS
       $0 store|gateway|host INDEX TLS_ROOT STATE_DIRECTORY STORE,... GATEWAY,... [FLAG...]

Copy TLS_ROOT to every machine. INDEX counts from 0 among the machines of one role. Each FLAG goes to the
started processes. Every role writes STATE_DIRECTORY/cluster.json. The ports are 7400 to 7402 and 9000.
Environment: DUPLEXFS (./duplexfs), LOG_DIRECTORY (STATE_DIRECTORY), MOUNTS (34 per host), PROFILE (s3),
DOCUMENTS (1000000), SIZE_DIVISOR (64), METRICS (if set, mounts serve metrics on loopback from port 7501),
STORE_NAME (a host name with the addresses of all store nodes, over which each gateway then spreads its requests).
TEXT
  exit 2
}

duplexfs=${DUPLEXFS:-./duplexfs}
export DUPLEXFS_CONFIG=/dev/null

if [ $# = 3 ] && [ "$1" = certificates ]; then
  for cluster in store gateway; do
    "$duplexfs" certificate issue "$2/$cluster-ca" "$2/$cluster-admin" --new-ca --role admin --name admin >/dev/null
    for id in $(seq "$3"); do "$duplexfs" certificate issue "$2/$cluster-ca" "$2/$cluster-$id" --role node --id "$id" >/dev/null; done
  done
  (umask 077 && od -An -N20 -tx1 /dev/urandom | tr -d ' \n' >"$2/secret-key")
  exit
fi

[ $# -ge 6 ] || usage
role=$1 index=$2 tls_root=$(realpath "$3") data_directory=$(realpath -m "$4")
IFS=, read -ra stores <<<"$5"
IFS=, read -ra gateways <<<"$6"
shift 6
log_directory=${LOG_DIRECTORY:-$data_directory} profile=${PROFILE:-s3} documents=${DOCUMENTS:-1000000} size_divisor=${SIZE_DIVISOR:-64}
secret_key=$(<"$tls_root/secret-key")
# A store node keeps the bodies that it receives, so each generator uses all, and each gateway all or a different one.
endpoint=http://${STORE_NAME:-${stores[index % ${#stores[@]}]}}:9000
mkdir -p "$data_directory" "$log_directory"

start_process() { "$duplexfs" "${@:2}" >>"$log_directory/$1.log" 2>&1 </dev/null & }

join_with_commas() { (IFS=, && echo "$*"); }

# start_node "MEMBER..." FLAG...
start_node() {
  local peers=() member
  for member in $1; do peers+=("$((${#peers[@]} + 1))=$member:7400"); done
  start_process "$role" "$role" --data-dir "$data_directory/$role" --tls-dir "$tls_root/$role-$((index + 1))" \
    --listen :7400 --debug-listen :7401 --peers "$(join_with_commas "${peers[@]}")" "${@:2}"
}

mounts=()
case $role in
store)
  DUPLEXFS_STORE_ACCESS_KEY=bench DUPLEXFS_STORE_SECRET_KEY=$secret_key start_node "${stores[*]}" --s3-listen :9000 --replicas 3 \
    --region us-east-1 --bucket documents --profile "$profile" --seed-objects "$documents" --size-divisor "$size_divisor" "$@"
  ;;
gateway)
  # The store counts the requests of each access key, and derives this one from the root key.
  gateway_secret_key=$(printf gateway | openssl dgst -sha256 -hmac "$secret_key" -r | cut -c1-40)
  AWS_ACCESS_KEY_ID=bench-gateway AWS_SECRET_ACCESS_KEY=$gateway_secret_key AWS_EC2_METADATA_DISABLED=true start_node "${gateways[*]}" \
    --s3-endpoint "$endpoint" --region us-east-1 --bucket documents --queue-url "$endpoint/000000000000/events" "$@"
  start_process echo bench network --echo-listen :7402
  ;;
host)
  for mount_index in $(seq "${MOUNTS:-34}"); do
    name=h$index-$mount_index debug_address=${METRICS:+127.0.0.1:$((7500 + mount_index))}
    mkdir -p "$data_directory/mnt/$name"
    [ -d "$data_directory/tls/$name" ] || "$duplexfs" certificate issue "$tls_root/gateway-ca" "$data_directory/tls/$name" --name "$name" >/dev/null
    start_process mounts mount "$data_directory/mnt/$name" --tls-dir "$data_directory/tls/$name" \
      --gateways "$(join_with_commas "${gateways[@]/%/:7400}")" --debug-listen "$debug_address" "$@"
    mounts+=("{\"host\": \"$name\", \"path\": \"$data_directory/mnt/$name\", \"pid\": $!, \"debug_address\": \"$debug_address\"}")
  done
  ;;
*) usage ;;
esac

# format_list TEMPLATE MEMBER... repeats TEMPLATE with each MEMBER in place of @.
format_list() {
  local items=() member
  for member in "${@:2}"; do items+=("${1//@/$member}"); done
  join_with_commas "${items[@]}"
}

node_template='{"address": "@:7400", "debug_address": "@:7401"}'
umask 077
cat >"$data_directory/cluster.json" <<JSON
{
  "s3_endpoint": "$endpoint", "region": "us-east-1", "bucket": "documents", "access_key": "bench", "secret_key": "$secret_key",
  "store_profile": "$profile", "base_layer": {"count": $documents, "size_divisor": $size_divisor},
  "admin_tls_dir": "$tls_root/gateway-admin", "s3_endpoints": [$(format_list '"http://@:9000"' "${stores[@]}")],
  "gateways": [$(format_list "$node_template" "${gateways[@]}")], "stores": [$(format_list "$node_template" "${stores[@]}")],
  "echo_addresses": [$(format_list '"@:7402"' "${gateways[@]}")],
  "mounts": [$(join_with_commas "${mounts[@]}")]
}
JSON
