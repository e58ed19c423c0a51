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

# The locale decides which file names a JVM can use, and a program's jars and resources keep theirs in the cache.
if [[ $(locale charmap 2>/dev/null) != UTF-8 ]]; then
  export LC_CTYPE=C.UTF-8
  [[ $(locale charmap 2>&1) == UTF-8 ]] || export LC_ALL=C.UTF-8
fi

# The patched JDK lies in a cache, which may be damaged or cleared. This finds what it takes to check it and build it again.
words=("$@") java_at='' plain='' classes=''
for ((i = 0; i < $#; i++)); do
  if [[ -z $java_at && -L ${words[i]%/bin/java}/original ]]; then
    java_at=$i plain=$(readlink "${words[i]%/bin/java}/original")/bin/java
  fi
  [[ ${words[i]} != -cp ]] || classes=${words[i + 1]}
done

# Such variables may name a port, which is the worker's.
mend_jdk() {
  local java
  until java=$(env -u JAVA_TOOL_OPTIONS -u JDK_JAVA_OPTIONS -u _JAVA_OPTIONS "$plain" -XX:+UseSerialGC -cp "$classes" \
    dev.knotwork.guard.jdk.PatchedJdk "${words[java_at]}"); do
    read -r -t 5 <> <(:)
  done
  words[java_at]=$java
}

# How many processes the kernel has killed for want of memory.
count_memory_kills() {
  local name count
  while read -r name count; do
    [[ $name != oom_kill ]] || echo "$count"
  done </proc/vmstat
} 2>/dev/null

jvm='' stopping=''
trap 'stopping=1; kill -TERM "$jvm" 2>/dev/null' INT TERM HUP
for ((restarts = 0; ; restarts++)); do
  printf 0 1<>/proc/self/fd/3
  memory_kills=$(count_memory_kills)
  (
    jvm=$BASHPID
    (mirror "$jvm" </dev/null >/dev/null 2>&1 &)
    trap - INT QUIT
    # Either pause slows a worker that fails at every start.
    if ((restarts > 0)); then
      if [[ -n $java_at ]]; then mend_jdk; else read -r -t 0.3 <> <(:); fi
    fi
    KNOTWORK_RESTARTS=$restarts exec "${words[@]}"
  ) <&0 &
  jvm=$!
  [[ -z $stopping ]] || kill -TERM "$jvm"
  # A signal ends the wait early.
  while
    wait "$jvm" 2>/dev/null
    status=$?
    kill -0 "$jvm" 2>/dev/null
  do :; done
  # KILL is final, so that a script which stops a cluster with it leaves no worker behind. The kernel's is a
  # crash: only a worker that returns can say which calls were running, and that nobody is killing workers.
  [[ $status == 137 && $(count_memory_kills) == "$memory_kills" ]] && exit "$status"
  read -r -n 1 replace </proc/self/fd/3
  [[ $replace == 1 && -z $stopping ]] || exit "$status"
  echo "The worker's JVM ended with status $status, so another is starting." >&2
done
