# shellcheck shell=bash
# Runs a worker's JVM, whose command line is the arguments, and starts another whenever that crashes or asks for one.
# A signal has the same effect on this process as on the JVM: TERM drains the worker, KILL ends it, and STOP freezes it.

# The JVM keeps 1 in this file's first byte while it wants to be replaced. Restart.java has the rest of the layout.
file=$(mktemp -p /dev/shm) || exit
exec 3<>"$file"
rm "$file"

# No process can catch STOP or KILL, so another one looks at the supervisor, and does the same to the JVM.
mirror() {
  local jvm=$1 stat frozen=
  trap '' INT TERM HUP
  exec 4<> <(:)
  while [[ -e /proc/$jvm ]]; do
    read -r stat <"/proc/$$/stat" || stat=') Z'
    case ${stat##*) } in
      Z*) kill -KILL "$jvm" && return ;;
      T*) [[ -n $frozen ]] || kill -STOP "$jvm"; frozen=1 ;;
      *) [[ -z $frozen ]] || kill -CONT "$jvm"; frozen= ;;
    esac
    read -r -t 0.1 -u 4
  done
}

jvm='' stopping=''
trap 'stopping=1; kill -TERM "$jvm" 2>/dev/null' INT TERM HUP
for ((restarts = 0; ; restarts++)); do
  printf 0 1<>/proc/self/fd/3
  (
    jvm=$BASHPID
    (mirror "$jvm" </dev/null >/dev/null 2>&1 &)
    trap - INT QUIT
    # The pause slows a worker that fails at every start.
    ((restarts == 0)) || read -r -t 0.3 <> <(:)
    KNOTWORK_RESTARTS=$restarts exec "$@"
  ) <&0 &
  jvm=$!
  [[ -z $stopping ]] || kill -TERM "$jvm"
  # A signal ends the wait early.
  while
    wait "$jvm" 2>/dev/null
    status=$?
    kill -0 "$jvm" 2>/dev/null
  do :; done
  # KILL is final, so that a script which stops a cluster with it leaves no worker behind.
  read -r -n 1 replace </proc/self/fd/3
  [[ $replace == 1 && -z $stopping && $status != 137 ]] || exit "$status"
  echo "The worker's JVM ended with status $status, so another is starting." >&2
done
