#!/usr/bin/env bash
# Serves DIR/files with nginx: logs to read, and models/ to write. Anyone who can reach the port may
# do both, so this is for a private network.
set -euo pipefail
[ $# -eq 2 ] || { echo "usage: $0 DIR [HOST:]PORT" >&2; exit 2; }
mkdir -p "$1/files/models"
dir=$(realpath "$1")
cat > "$dir/nginx.conf" <<END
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
  client_body_buffer_size 1m;
  client_body_temp_path $dir/uploads;
  proxy_temp_path $dir/unused;
  fastcgi_temp_path $dir/unused;
  uwsgi_temp_path $dir/unused;
  scgi_temp_path $dir/unused;
  server {
    listen $2 backlog=4096 reuseport;
    root $dir/files;
    autoindex on;
    location /models/ {
      dav_methods PUT DELETE;
      create_full_put_path on;
    }
  }
}
END
exec nginx -e stderr -c "$dir/nginx.conf"
