# shellcheck shell=bash
# Runs a submitted main, and prints its exit status. The arguments are the attempt's folder and the command line.
# The worker holds standard input open. However it ends, main's processes and the folder go with it.
folder=$1
shift
trap '' INT TERM HUP PIPE
trap 'chmod -R u+rwx "$folder"; rm -rf "$folder"' EXIT

# The first line says that the inputs are in place.
read -r || exit
cd "$folder/work" || exit

# Each job gets a process group of its own, which holds whatever it starts.
set -m
(
  trap - INT TERM HUP PIPE
  exec "$@"
) </dev/null >"$folder/out" 2>"$folder/err" &
main=$!
set +m
{
  read -r
  kill -KILL -- "-$main"
} <&0 &
watcher=$!
wait -f "$main"
status=$?
kill -KILL -- "-$main" "$watcher"
echo "$status"
read -r
