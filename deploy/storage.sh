#!/usr/bin/env bash
# Serves DIR/files with nginx: logs to read, and models/ to write. Anyone who can reach the port may
# do both, so this is for a private network. Given other hosts that run this script, it spreads the
# parts of models over them by redirects, so that no one machine takes a whole export.
set -euo pipefail
[ $# -ge 2 ] || { echo "usage: $0 DIR [HOST:]PORT [OTHER_HOST:PORT...]" >&2; exit 2; }
mkdir -p "$1/files/models" "$1/uploads"
dir=$(realpath "$1") listen=$2
shift 2
# nginx never syncs, so the file system should. Whatever is made in these folders inherits +S, but
# only ext4 applies it to the rename that puts a file in place.
mounted=$(findmnt -no FSTYPE,OPTIONS -T "$dir/files/models" | tail -n 1)
dav='dav_methods PUT DELETE MOVE; create_full_put_path on;'
# Nightjar writes a model only where a server sends this header.
promise='add_header Nightjar-Syncs yes always;'
writes=$dav behind='' sync='' checksums='' conf=$dir/nginx.conf parent=()
helper=$(dirname "$(realpath "$0")")/sync_writes.py
# Each start has a folder of its own, so that it cannot disturb a server that is running.
own=$(mktemp -d "$dir/run.XXXXXX")
exec 9< "$own"
sockets=/proc/self/fd/9 # A socket's path must be short.
if python3 "$helper" "$dir/files" "$sockets/helper.sock"; then
  conf=$own/nginx.conf parent=(python3 "$helper" "$dir/files" "$sockets/helper.sock")
  # The helper gives a file's checksum, which spares its writer from reading it back.
  checksums='if ($wants_checksum) { proxy_pass http://helper; }'
  behind="
  map \$request_method:\$http_nightjar_checksum \$wants_checksum { HEAD:xxh3 1; }
  upstream helper { server unix:$sockets/helper.sock; }
  proxy_http_version 1.1;
  proxy_read_timeout 300s;"
else
  rm -r "$own"
fi
if ! [[ $mounted =~ [\ ,]sync(,|$) ]] &&
  ! { [[ $mounted == ext4\ * ]] && find "$dir/files/models" "$dir/uploads" -type d -exec chattr +S {} +; }; then
  # Otherwise writes go through a second server, whose reply has the first one ask for a sync.
  if [ -n "$behind" ]; then
    writes='if ($request_method !~ ^(GET|HEAD)$) { proxy_pass http://dav; }'
    behind+="
  upstream dav { server unix:$sockets/dav.sock; }
  proxy_request_buffering off;
  proxy_ignore_client_abort on;
  proxy_set_header Host \$http_host;
  server {
    listen unix:$sockets/dav.sock backlog=4096;
    root $dir/files;
    $dav
    add_header X-Accel-Redirect /.sync;
  }"
    sync='location = /.sync {
      internal;
      proxy_pass http://helper;
      proxy_pass_request_body off;
      proxy_set_header Content-Length "";
      proxy_set_header Written $request_uri;
    }'
  else
    promise=''
    echo "$0: cannot sync writes, so jobs will refuse to write a model here. Install Python 3," \
      "or mount $dir with -o sync" >&2
  fi
fi
homes='' redirect=''
if [ $# -gt 0 ]; then
  for ((shard = 0; shard < 1000; shard++)); do
    host=$((shard % $# + 1))
    homes+="~-shard$shard- ${!host}; "
  done
  redirect='if ($home) { return 307 http://$home$request_uri; }'
fi
cat > "$conf" <<END
daemon off;
user $(id -un);
pid $dir/nginx.pid;
error_log stderr;
worker_processes auto;
worker_rlimit_nofile 8192;
events { worker_connections 4096; }
http {
  access_log off;
  sendfile on;
  send_timeout 300s;
  client_max_body_size 0;
  client_body_buffer_size 4m;
  client_body_temp_path $dir/uploads;
  proxy_temp_path $dir/unused;
  fastcgi_temp_path $dir/unused;
  uwsgi_temp_path $dir/unused;
  scgi_temp_path $dir/unused;
  map \$uri \$home { default ""; $homes}
  server {
    listen $listen backlog=4096 reuseport;
    root $dir/files;
    autoindex on;
    location /models/ {
      $promise
      $redirect
      $checksums
      $writes
    }
    $sync
  }
  $behind
}
END
exec "${parent[@]}" nginx -e stderr -c "$conf"
