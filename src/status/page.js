// Text from the job reaches the document only through textContent, append and title.
"use strict";

const REFRESH_MS = 1000;
const PATIENCE_MS = 8000;
const CHART_POINTS = 60;
const $ = (id) => document.getElementById(id);
const compact = new Intl.NumberFormat("en", {notation: "compact", maximumSignificantDigits: 3}).format;
const words = (name) => name.replaceAll("_", " ");
const plural = (count, noun) => `${count} ${noun}${count === 1 ? "" : "s"}`;
const toneOf = (replacement) => (replacement.cause === "moved" ? "good" : "bad");

function span(seconds) {
  const whole = Math.round(seconds);
  const two = (n) => String(Math.floor(n) % 60).padStart(2, "0");
  if (whole < 60) return `${whole}s`;
  if (whole < 3600) return `${Math.floor(whole / 60)}m${two(whole)}s`;
  return `${Math.floor(whole / 3600)}h${two(whole / 60)}m`;
}

function element(tag, ...children) {
  const node = document.createElement(tag);
  node.append(...children);
  return node;
}

function shape(tag, attributes, text = "") {
  const node = document.createElementNS($("loss").namespaceURI, tag);
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.textContent = text;
  return node;
}

// Cells are kept between refreshes, so that a tooltip stays open.
function cells(map, count, denseFrom) {
  while (map.children.length < count) map.append(element("div"));
  map.classList.toggle("dense", count >= denseFrom);
  return map.children;
}

function say(tone, sentence) {
  $("verdict").className = tone;
  if ($("verdict").textContent !== sentence) $("verdict").textContent = sentence;
}

function drawVerdict({state, explanation, degraded_shards: degraded, pace_setter: slow}) {
  const name = state[0].toUpperCase() + state.slice(1);
  if (state === "running" && explanation) return say("bad", `Stalled: ${explanation}.`);
  if (state === "starting") return say("", explanation ? `Starting: ${explanation}.` : "Starting.");
  if (explanation) return say(state === "failed" ? "bad" : "warn", `${name}: ${explanation}.`);
  if (degraded) return say("warn", `${name}, with ${plural(degraded, "shard")} short of copies.`);
  if (slow) {
    const process = `${slow.role === "worker" ? "task" : slow.role} ${slow.id} on ${slow.host}`;
    return say("warn", `${name} at the pace of ${process}: ${slow.detail}.`);
  }
  say("good", state === "running" ? "Running: nothing is holding the job up." : `${name}.`);
}

function drawSummary(status) {
  const {job, master} = status;
  const percent = `${Math.floor(status.progress * 100)}%`;
  document.title = `${percent} ${status.state} · Nightjar`;
  $("job").textContent = `job ${job.id} · ${job.model} · ${plural(status.tasks.length, "task")} · ` +
      `${plural(status.servers.length, "server")} · staleness ${job.staleness}`;
  $("master").textContent = `master attempt ${master.attempt} on ${master.host}`;
  $("files").textContent = `${job.data} → ${job.out}`;
  $("progress").value = status.progress;
  const figures = {
    "Progress": percent,
    "Time left": status.seconds_left === null ? "–" : span(status.seconds_left),
    "Elapsed": span(status.seconds),
    "Rows trained": compact(status.rows_trained),
    "Rows a second": compact(status.rows_per_second),
    "Recent loss": status.loss ? status.loss.toFixed(4) : "–",
    "Longest stall": `${status.longest_stall_seconds.toFixed(1)}s`,
  };
  $("figures").replaceChildren(...Object.entries(figures).map(
      ([name, value]) => element("div", element("dt", name), element("dd", value))));
  $("damage").hidden = status.rows_skipped === 0;
  $("skipped").textContent = `${status.rows_skipped} skipped, among them`;
  $("damaged").replaceChildren(...status.damaged.map((line) => element("li", line)));
}

function roundStep(rough) {
  const unit = 10 ** Math.floor(Math.log10(rough));
  return unit * [1, 2, 5, 10].find((factor) => factor * unit >= rough);
}

// `points` are [seconds, value].
function drawChart(svg, points, {until, fromZero, events = []}) {
  if (points.length < 2) return svg.replaceChildren(shape("text", {x: 0, y: 20}, "Nothing yet."));
  const values = points.map(([, value]) => value);
  const least = fromZero ? 0 : Math.min(...values);
  const step = roundStep((Math.max(...values) - least) / 4 || 1);
  const low = Math.floor(least / step);
  const high = Math.max(low + 1, Math.ceil(Math.max(...values) / step));
  const [left, right, top, bottom] = [46, svg.clientWidth - 22, 8, svg.clientHeight - 20];
  const x = (seconds) => left + (right - left) * seconds / until;
  const y = (value) => bottom - (bottom - top) * (value / step - low) / (high - low);
  const parts = [];
  for (let i = low; i <= high; ++i) {
    const at = y(i * step);
    const label = step < 1 ? (i * step).toFixed(-Math.floor(Math.log10(step))) : compact(i * step);
    parts.push(shape("line", {x1: left, x2: right, y1: at, y2: at}),
               shape("text", {"x": left - 6, "y": at + 4, "text-anchor": "end"}, label));
  }
  const unit = until > 150 ? 60 : 1;
  const gap = unit * Math.ceil(roundStep(until / unit / 6));
  for (let at = 0; at <= until; at += gap) {
    parts.push(shape("text", {"x": x(at), "y": bottom + 16, "text-anchor": "middle"}, span(at)));
  }
  for (const event of events) {
    const at = x(event.seconds);
    parts.push(shape("line", {class: `event ${toneOf(event)}`, x1: at, x2: at, y1: top, y2: bottom}));
  }
  parts.push(shape("polyline", {points: points.map(([at, value]) => [x(at), y(value)]).join(" ")}));
  svg.replaceChildren(...parts);
}

function drawHistory({history, seconds: until, timeline: events}) {
  const stride = Math.ceil(history.length / CHART_POINTS);
  const losses = [];
  const rates = [];
  for (let i = stride; i < history.length; ++i) {
    const [before, now] = [history[i - stride], history[i]];
    const rows = now.rows - before.rows;
    rates.push([now.seconds, rows / (now.seconds - before.seconds)]);
    if (rows > 0 && now.loss_sum) losses.push([now.seconds, (now.loss_sum - before.loss_sum) / rows]);
  }
  drawChart($("loss"), losses, {until});
  drawChart($("rate"), rates, {until, events, fromZero: true});
}

// Tasks report at different moments, so even tasks in lockstep differ by one report's steps.
function stepsPerReport(status, before) {
  if (!before || status.seconds <= before.seconds) return 0;
  const lead = ({tasks}) => Math.max(...tasks.map((task) => task.steps));
  const pace = (lead(status) - lead(before)) / (status.seconds - before.seconds);
  return Math.ceil(pace * (status.job.report_interval_ms || 1000) / 1000);
}

function drawTasks(status, before) {
  const {tasks, job} = status;
  const menu = $("matrix");
  if (menu.length === 1) menu.append(...job.matrices.map((name) => new Option(name)));
  const matrices = menu.selectedIndex ? [menu.selectedIndex - 1] : [...job.matrices.keys()];
  const active = tasks.filter((task) => !task.finished);
  const leads = matrices.map((m) => Math.max(...active.map((task) => task.clocks[m])));
  const lags = tasks.map((task) =>
      task.finished ? 0 : Math.max(...matrices.map((m, i) => leads[i] - task.clocks[m])));
  const worst = Math.max(...lags);
  const blur = 2 * stepsPerReport(status, before);
  const scale = Math.max(worst, job.staleness + 1 + blur);
  const map = cells($("tasks"), tasks.length, 100);
  for (const task of tasks) {
    const [cell, lag] = [map[task.id], lags[task.id]];
    cell.textContent = task.id;
    cell.className = task.finished ? "done" : status.state === "starting" ? "" :
        !task.pid ? "bad" : lag > scale * 0.6 ? "far" : "";
    cell.style.setProperty("--lag", `${Math.round(100 * lag / scale)}%`);
    cell.title = `task ${task.id}, attempt ${task.attempt} on ${task.host || "no machine"}\n` +
        `${task.steps} steps, ${lag} behind${task.waiting ? ", waiting for the servers" : ""}`;
  }
  const last = tasks[lags.indexOf(worst)];
  $("scale").textContent = `${scale} behind`;
  $("laggard").textContent = worst === 0 ? "No task is behind." :
      `Furthest behind: task ${last.id} on ${last.host || "no machine"}, by ${plural(worst, "clock")}.` +
      (blur > 0 ? ` Report timing can add ${blur}.` : "");
}

function drawShards({shards, servers, job, state}) {
  const busiest = Math.max(1, ...shards.map((shard) => shard.keys_per_second));
  const map = cells($("shards"), shards.length, 25);
  for (const shard of shards) {
    const cell = map[shard.id];
    const copies = shard.in_sync.length;
    const down = !shard.serving && state === "running";
    const dense = $("shards").classList.contains("dense");
    cell.className = down ? "bad" : state === "starting" ? "even" : copies < job.replicas ? "warn" : "good";
    cell.style.setProperty("--load", `${Math.round(100 * shard.keys_per_second / busiest)}%`);
    cell.textContent = `${dense ? "" : "shard "}${shard.id}  ` +
        "●".repeat(copies).padEnd(job.replicas, "○") +
        `\n${compact(shard.keys_per_second)}${dense ? "" : " keys/s"}`;
    const primary = servers[shard.primary];
    cell.title = [
      `shard ${shard.id}, epoch ${shard.epoch}`,
      primary ? `primary: server ${primary.id} on ${primary.host}` : "no primary",
      `in sync: ${shard.in_sync.join(", ")}; catching up: ${shard.joining.join(", ") || "none"}`,
      `${shard.parked_reads} reads parked, commits wait ${shard.commit_wait_ms} ms`,
    ].join("\n");
  }
}

function drawTimes({phases, time_spent: roles}) {
  const line = (title, parts) => (parts.length ? [element("li", `${title}: ${parts.join(" · ")}`)] : []);
  const shares = ({elapsed, ...activities}) => Object.entries(activities).sort((a, b) => b[1] - a[1])
      .map(([name, seconds]) => `${words(name)} ${Math.round(100 * seconds / elapsed)}%`);
  $("times").replaceChildren(
      ...line("Phases", Object.entries(phases).map(([name, seconds]) => `${name} ${span(seconds)}`)),
      ...line("Workers", shares(roles.workers)), ...line("Servers", shares(roles.servers)));
}

function drawTimeline(status, before) {
  if (before && before.attempts_replaced === status.attempts_replaced) return;
  $("causes").textContent = Object.entries(status.replaced_by_cause).filter(([, count]) => count)
      .map(([cause, count]) => `${count} ${words(cause)}`).join(" · ") || "none";
  $("timeline").parentNode.hidden = status.timeline.length === 0;
  $("timeline").replaceChildren(...status.timeline.slice(-200).reverse().map((old) => {
    const process = `${old.role === "worker" ? "task" : old.role} ${old.id}`;
    const texts = [span(old.seconds), process, old.attempt, old.host, words(old.cause), old.detail];
    return Object.assign(element("tr", ...texts.map((text) => element("td", text))),
                         {className: toneOf(old)});
  }));
}

function drawGate({checks = []}, before) {
  if (before) return;
  $("gate").hidden = checks.length === 0;
  $("checks").replaceChildren(...checks.map(({check, waived}) => element(
      "span", Object.assign(element("i"), {className: waived ? "warn" : "good"}),
      waived ? `${check} (accepted)` : check)));
  $("objections").replaceChildren(...checks.filter(({objection}) => objection).map(
      ({check, objection}) => element("li", `${check}: ${objection}`)));
}

function drawVersions({versions = []}, before) {
  if (before) return;
  $("kept").hidden = versions.length === 0;
  $("versions").replaceChildren(...versions.map((kept) => {
    const objections = (kept.refusals ?? []).map(({check, reason}) => `${check}: ${reason}`);
    const texts = [kept.version, kept.finished ?? "–", compact(kept.rows_trained),
                   (kept.eval?.logloss ?? kept.eval?.rmse)?.toFixed(5) ?? "–", kept.state,
                   kept.eval?.calibration?.toFixed(3) ?? "–", objections.join("; ") || "passed"];
    return Object.assign(element("tr", ...texts.map((text) => element("td", text))),
                         {className: {current: "good", refused: "bad"}[kept.state] ?? ""});
  }));
}

let shown;    // The last confirmed status,
let earlier;  // and the one before it.
let confirmedAt;

function draw() {
  if (!shown) return;
  const parts = [drawSummary, drawHistory, drawTasks, drawShards, drawTimes, drawGate, drawVersions, drawTimeline];
  for (const part of parts) part(shown, earlier);
}

async function fetchStatus() {
  const options = {signal: AbortSignal.timeout(PATIENCE_MS)};
  const response = await fetch(`status.json${location.search}`, options).catch(() => {
    throw new Error("The master does not answer: the job has ended, or its master has moved. " +
                    "`nightjar status` tells which, and where.");
  });
  if (!response.ok) throw new Error((await response.text()).trim());
  return response.json();
}

async function refresh() {
  try {
    const status = await fetchStatus();
    if (shown && status.job.id !== shown.job.id) return location.reload();
    [earlier, shown, confirmedAt] = [shown, status, new Date()];
    drawVerdict(status);
    draw();
    document.querySelector("main").className = "";
  } catch (error) {
    say("", error.message + (shown ? ` Below is the job at ${confirmedAt.toLocaleTimeString()}.` : ""));
    document.querySelector("main").className = "stale";
  }
  setTimeout(refresh, REFRESH_MS);
}

$("matrix").addEventListener("change", draw);
addEventListener("resize", draw);
refresh();
