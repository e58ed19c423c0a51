# shellcheck shell=bash
# Sourced by the benchmarks: a local cluster in a temporary folder, which goes when the script ends.

knotwork=${KNOTWORK:-$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/knotwork}

# Passes its arguments and UP_OPTIONS to `up`. Exports the cluster's address and credentials, and CLUSTER_DIR.
# shellcheck disable=SC2120
start_cluster() {
  local exports options
  read -ra options <<<"${UP_OPTIONS:-}"
  folder=$(mktemp -d)
  export CLUSTER_DIR=$folder/cluster
  trap remove_cluster EXIT
  exports=$("$knotwork" up --dir "$CLUSTER_DIR" "$@" "${options[@]}")
  eval "$exports"
}

remove_cluster() {
  "$knotwork" down --dir "$CLUSTER_DIR"
  rm -rf "$folder"
}

# Prints the process ids of the nodes whose role matches a pattern.
pids_of() {
  tr -d ' \n' <"$CLUSTER_DIR/cluster.json" | grep -oP "\"role\":\"$1\",\"pid\":\K[0-9]+" || true
}

# Prints the whole CPU-seconds that these processes have used.
cpu_seconds() {
  local pid
  for pid; do cat "/proc/$pid/stat"; done | awk '{ ticks += $14 + $15 } END { print int(ticks / 100) }'
}

# Keeps the fields of a line of JSON whose names match a pattern.
fields() {
  grep -oP "\"($1)\":\w+(\.\d{1,3})?" | paste -sd ' '
}

# Prints each role's largest heap after a full collection, and its largest resident size, in MB.
# The collector leaves gaps in regions that are nearly full, and its histogram lists those as objects.
print_memory() {
  local role pid
  printf 'minute %d:' $((SECONDS / 60))
  for role in coordinator hub worker; do
    for pid in $(pids_of $role); do
      "$JAVA_HOME/bin/jcmd" "$pid" GC.class_histogram | awk '/FillerElement/ { gaps = $3 } END { printf "%d ", ($3 - gaps) / 2^20 }'
      awk '/^RssAnon/ { print int($2 / 1024) }' "/proc/$pid/status"
    done | awk -v role=$role '$1 > h { h = $1 } $2 > r { r = $2 } END { printf " %s %d/%d", role, h, r }'
  done
  echo
}

# Prints the kernel's figures for each thread of some processes.
threads() {
  for pid in $1; do
    cat /proc/"$pid"/task/*/stat 2>/dev/null || true
  done
}

# Usage: print_threads LABEL ROLES. It prints their CPU-seconds since `threads` was saved to the file LABEL.
print_threads() {
  threads "$(pids_of "$2")" | awk -F '[()]' -v label="$1" '
    { split($3, field, " "); seconds = (field[12] + field[13]) / 100; kernel = field[13] / 100 }
    NR == FNR { before[$1] = seconds; kernelBefore[$1] = kernel; next }
    { kind = $2 ~ /group|raft/ ? "raft" : $2; sub(/[- #].*/, "", kind); used[kind] += seconds - before[$1]
      inKernel += kernel - kernelBefore[$1] }
    END { printf "%s: ", label
          for (kind in used) if (used[kind] >= 1) printf "%s=%.0f ", kind, used[kind]
          printf "(kernel %.0f) ", inKernel }' "$folder/$1" -
}
