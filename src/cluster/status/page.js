// Text from the job reaches the document only through textContent, append and title.
"use strict";

const REFRESH_MS = 1000;
const OVERDUE_MS = 1500;  // The master answers twice a second.
const PATIENCE_MS = 8000;
const CHART_POINTS = 60;
const $ = (id) => document.getElementById(id);
const compact = new Intl.NumberFormat("en", {notation: "compact", maximumSignificantDigits: 3}).format;
const words = (name) => name.replaceAll("_", " ");
const plural = (count, noun) => `${count} ${noun}${count === 1 ? "" : "s"}`;
const hasEnded = ({state}) => ["succeeded", "failed", "cancelled", "resized"].includes(state);
const millis = (ms) => `${ms.toPrecision(ms < 1000 ? 3 : 6) * 1} ms`;
const listed = (objections) => (objections ?? []).map(({check, reason}) => `${check}: ${reason}`).join("; ");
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

// A finger cannot hover, so a tap puts a cell's tooltip under its map.
function drawPicked(map) {
  $(`${map.id}-picked`).textContent = map.querySelector("[aria-current]")?.title ?? "";
}

function pick({currentTarget: map, target: cell}) {
  const before = map.querySelector("[aria-current]");
  before?.removeAttribute("aria-current");
  if (cell !== map && cell !== before) cell.setAttribute("aria-current", "true");
  drawPicked(map);
}

function say(tone, sentence) {
  $("verdict").className = tone;
  if ($("verdict").textContent !== sentence) $("verdict").textContent = sentence;
}

// The state, but with what became of the model: "published" or "refused".
function outcomeOf({state, job, versions = []}) {
  const version = versions.find((kept) => kept.job === job.id);
  if (state === "succeeded" && version?.state === "current") return ["published", version];
  return [state === "failed" && version?.state === "refused" ? "refused" : state, version];
}

function drawEnd(status) {
  const [outcome, version] = outcomeOf(status);
  if (outcome === "published") return say("good", `Published as version ${version.version}.`);
  if (outcome === "refused") {
    return say("bad", `Refused by the gate, and kept as version ${version.version}: ${listed(version.refusals)}.`);
  }
  if (outcome === "cancelled") return say("warn", "Cancelled. The same command resumes it.");
  if (outcome === "resized") return say("good", "Resized: it goes on as a new job.");
  if (outcome === "failed") return say("bad", `Failed: ${status.explanation}.`);
  say("good", version ? `Succeeded: kept as version ${version.version}, and not published.` : "Succeeded.");
}

function drawVerdict(status) {
  if (hasEnded(status)) return drawEnd(status);
  const {state, explanation, degraded_shards: degraded, pace_setter: slow} = status;
  const name = state[0].toUpperCase() + state.slice(1);
  if (state === "running" && explanation) return say("bad", `Stalled: ${explanation}.`);
  if (state === "starting") return say("", explanation ? `Starting: ${explanation}.` : "Starting.");
  if (explanation) return say("warn", `${name}: ${explanation}.`);
  if (degraded) {
    const [reason] = status.short_shards;
    return say("warn", `${name}, with ${plural(degraded, "shard")} short of copies${reason ? `; ${reason}` : ""}.`);
  }
  if (slow) {
    const process = `${slow.role === "worker" ? "task" : slow.role} ${slow.id} on ${slow.host}`;
    return say("warn", `${name} at the pace of ${process}: ${slow.detail}.`);
  }
  say("good", state === "running" ? "Running: nothing is holding the job up." : `${name}.`);
}

function drawSummary(status) {
  const {job, master} = status;
  const percent = `${Math.floor(status.progress * 100)}%`;
  document.title = `${hasEnded(status) ? outcomeOf(status)[0] : `${percent} ${status.state}`} · Nightjar`;
  $("job").textContent = `job ${job.id} · ${job.model} · ${plural(status.tasks.length, "task")} · ` +
      `${plural(status.servers.length, "server")} · staleness ${job.staleness}`;
  $("master").textContent = `master attempt ${master.attempt} on ${master.host}`;
  $("files").textContent = `${job.data} → ${job.out}`;
  $("progress").value = status.progress;
  const figures = {
    "Progress": percent,
    "Time left": status.seconds_left === null || hasEnded(status) ? "–" : span(status.seconds_left),
    "Elapsed": span(status.seconds),
    "Rows trained": compact(status.rows_trained),
    "Rows a second": hasEnded(status) ? "–" : compact(status.rows_per_second),
    "Recent loss": status.loss ? status.loss.toFixed(4) : "–",
    "Longest stall": `${status.longest_stall_seconds.toFixed(1)}s`,
  };
  for (const {label, rows, mean, loss} of status.outputs ?? []) {
    figures[`Label ${label}`] =
        rows ? `loss ${loss.toPrecision(4)}, mean ${mean.toPrecision(3)}, ${compact(rows)} rows` : "–";
  }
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

const replacedAndLost = ({timeline, lost_masters: lost}) =>
  [...timeline, ...lost].sort((a, b) => a.seconds - b.seconds);

function drawHistory(status) {
  const {history, seconds: until} = status;
  const stride = Math.ceil(history.length / CHART_POINTS);
  const losses = [];
  const rates = [];
  for (let i = stride; i < history.length; ++i) {
    const [before, now] = [history[i - stride], history[i]];
    const rows = now.rows - before.rows;
    rates.push([now.seconds, rows / (now.seconds - before.seconds)]);
    if (rows > 0 && now.loss_sum && (before.weight || !before.rows)) {
      const mean = (now.loss_sum - before.loss_sum) / (now.weight - before.weight);
      losses.push([now.seconds, status.squared_loss ? Math.sqrt(mean) : mean]);
    }
  }
  drawChart($("loss"), losses, {until});
  drawChart($("rate"), rates, {until, events: replacedAndLost(status), fromZero: true});
}

// Tasks report at different moments, so even tasks in lockstep differ by one report's steps.
function stepsPerReport(status, before) {
  if (!before || status.seconds <= before.seconds) return 0;
  const lead = ({tasks}) => Math.max(...tasks.map((task) => task.steps));
  const pace = (lead(status) - lead(before)) / (status.seconds - before.seconds);
  return Math.ceil(pace * (status.task_report_ms || 1000) / 1000);
}

const placeOf = (task) => `task ${task.id} on ${task.host || "no machine"}`;

// A slow task's clock hardly shows it: it takes smaller steps, or else the others wait for it. Its
// rows for each second of work do. A program that counts no rows is ranked by its steps.
function rankByWork(tasks) {
  const byRows = tasks.some((task) => task.rows_per_work_second);
  const values = tasks.map(({rows_per_work_second: rate, work_ms_per_step: ms}) => (byRows ? rate && 1 / rate : ms));
  const known = values.filter((cost) => cost > 0).sort((a, b) => a - b);
  if (known.length === 0) return {values, scale: 1, label: "", sentence: ""};
  const [median, most] = [known[(known.length - 1) >> 1], known.at(-1)];
  const scale = Math.max(most, 4 * median);
  const pace = (cost) => (byRows ? `${compact(1 / cost)} rows a second` : `${millis(cost)} a step`);
  const sentence = `Slowest: ${placeOf(tasks[values.indexOf(most)])}, with ${pace(most)} while it works. ` +
      `The median is ${pace(median)}.`;
  return {values, scale, label: pace(scale), sentence};
}

function rankByLag(status, before, matrices) {
  const {tasks, job} = status;
  const active = tasks.filter((task) => !task.finished);
  const leads = matrices.map((m) => Math.max(...active.map((task) => task.clocks[m])));
  const values = tasks.map((task) =>
      task.finished || task.joining ? 0 : Math.max(...matrices.map((m, i) => leads[i] - task.clocks[m])));
  const worst = Math.max(...values);
  const blur = 2 * stepsPerReport(status, before);
  const scale = Math.max(worst, job.staleness + 1 + blur);
  const sentence = worst === 0 ? "No task is behind." :
      `Furthest behind: ${placeOf(tasks[values.indexOf(worst)])}, by ${plural(worst, "clock")}.` +
      (blur > 0 ? ` Report timing can add ${blur}.` : "");
  return {values, scale, label: `${scale} behind`, sentence};
}

function drawTasks(status, before) {
  const {tasks, job} = status;
  const menu = $("measure");
  if (menu.length === 2) menu.append(...job.matrices.map((name) => new Option(`clocks of ${name}`)));
  const work = rankByWork(tasks);
  const lag = rankByLag(status, before, menu.selectedIndex < 2 ? [...job.matrices.keys()] : [menu.selectedIndex - 2]);
  const {values, scale, label} = menu.selectedIndex === 0 ? work : lag;
  const map = cells($("tasks"), tasks.length, 100);
  for (const task of tasks) {
    const [cell, share] = [map[task.id], values[task.id] / scale];
    cell.textContent = task.id;
    cell.className = task.finished ? "done" : status.state === "starting" || hasEnded(status) ? "" :
        !task.pid ? "bad" : share > 0.6 ? "far" : "";
    cell.style.setProperty("--lag", `${Math.round(100 * share)}%`);
    cell.title = `task ${task.id}, attempt ${task.attempt} on ${task.host || "no machine"}\n` +
        `${task.steps} steps, ${lag.values[task.id]} behind${task.waiting ? ", waiting for the servers" : ""}` +
        (task.rows_per_second ? `\n${compact(task.rows_per_second)} rows a second` : "") +
        (task.work_ms_per_step ? `\n${millis(task.work_ms_per_step)} of work a step` : "");
  }
  $("scale").textContent = label;
  $("laggard").textContent = hasEnded(status) ? "" : `${work.sentence}\n${lag.sentence}`.trim();
  drawPicked($("tasks"));
}

function drawShards({shards, servers, job, state, short_shards: shortages}) {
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
      `in sync: ${shard.in_sync.join(", ")}${shard.shortage && `; ${shard.shortage}`}`,
      `${shard.parked_reads} reads parked, commits wait ${shard.commit_wait_ms} ms`,
    ].join("\n");
  }
  $("shortages").replaceChildren(...shortages.map((sentence) => element("li", sentence)));
  drawPicked($("shards"));
}

function drawTimes({phases, time_spent: roles}) {
  const line = (title, parts) => (parts.length ? [element("li", `${title}: ${parts.join(" · ")}`)] : []);
  const shares = ({elapsed, ...activities}) => Object.entries(activities).sort((a, b) => b[1] - a[1])
      .map(([name, seconds]) => `${words(name)} ${Math.round(100 * seconds / elapsed)}%`);
  $("times").replaceChildren(
      ...line("Phases", Object.entries(phases).map(([name, seconds]) => `${name} ${span(seconds)}`)),
      ...line("Workers", shares(roles.workers)), ...line("Servers", shares(roles.servers)));
}

// A narrow screen has no room for the headings, so each cell carries its own.
function fillTable(body, rows) {
  const names = [...body.parentNode.querySelectorAll("th")].map((th) => th.textContent.trim());
  body.replaceChildren(...rows.map(([className, texts]) => {
    const row = Object.assign(element("tr", ...texts.map((text) => element("td", text))), {className});
    names.forEach((name, i) => { row.children[i].dataset.name = name; });
    return row;
  }));
}

function drawTimeline(status, before) {
  const lost = status.lost_masters.length;
  if (before?.attempts_replaced === status.attempts_replaced && before.lost_masters.length === lost) return;
  const causes = Object.entries(status.replaced_by_cause).filter(([, count]) => count)
      .map(([cause, count]) => `${count} ${words(cause)}`);
  if (lost) causes.push(plural(lost, "lost master"));
  $("causes").textContent = causes.join(" · ") || "none";
  $("timeline").parentNode.hidden = causes.length === 0;
  fillTable($("timeline"), replacedAndLost(status).slice(-200).reverse().map((old) => {
    const process = {worker: `task ${old.id}`, server: `server ${old.id}`, master: "master"}[old.role];
    return [toneOf(old), [span(old.seconds), process, old.attempt, old.host, words(old.cause), old.detail]];
  }));
}

function drawGate({checks = [], state}) {
  const tones = {passed: "good", accepted: "warn", refused: "bad"};
  const pending = checks.some(({result}) => result === "not run");
  $("gate").hidden = checks.length === 0;
  $("gate-note").textContent = !pending ? "" :
      hasEnded({state}) ? "the job ended before its model was judged" : "the rest is checked after training";
  $("checks").replaceChildren(...checks.map(({check, result}) => element(
      "span", Object.assign(element("i"), {className: tones[result] ?? ""}),
      result === "passed" ? check : `${check} (${result})`)));
  $("objections").replaceChildren(...checks.filter(({objection}) => objection).map(
      ({check, objection}) => element("li", `${check}: ${objection}`)));
}

function gateVerdictOn({refusals, accepted}) {
  return listed(refusals) || (accepted?.length ? `accepted by --accept, despite ${listed(accepted)}` : "passed");
}

function drawVersions({versions = []}, before) {
  if (JSON.stringify(versions) === JSON.stringify(before?.versions)) return;
  $("kept").hidden = versions.length === 0;
  fillTable($("versions"), versions.map((kept) => [
    {current: "good", refused: "bad"}[kept.state] ?? "",
    [kept.version, kept.finished ?? "–", compact(kept.rows_trained),
     (kept.eval?.logloss ?? kept.eval?.rmse ?? kept.eval?.deviance)?.toFixed(5) ?? "–", kept.state,
     kept.eval?.calibration?.toFixed(3) ?? "–", gateVerdictOn(kept)]]));
}

function drawJobs({job, jobs = []}, before) {
  if (JSON.stringify(jobs) === JSON.stringify(before?.jobs)) return;
  $("sharing").hidden = jobs.every((other) => other.job === job.id);
  fillTable($("jobs"), jobs.map((other) => [
    other.job === job.id ? "good" : "",
    [other.job, other.state, other.owner, other.priority, other.out, other.explanation || "–"]]));
}

let shown;    // The last confirmed status,
let earlier;  // and the one before it.
let confirmedAt;

function draw() {
  if (!shown) return;
  const parts = [drawSummary, drawHistory, drawTasks, drawShards, drawTimes, drawJobs, drawGate, drawVersions,
                 drawTimeline];
  for (const part of parts) part(shown, earlier);
}

async function fetchStatus() {
  const options = {signal: AbortSignal.timeout(PATIENCE_MS)};
  const response = await fetch(`status.json${location.search}`, options).catch(() => {
    throw new Error("The master does not answer: it has moved, or the job was suspended or ended " +
                    "without it. `nightjar status` tells which, and where.");
  });
  if (!response.ok) throw new Error((await response.text()).trim());
  return response.json();
}

// A hidden tab's timers may fire only once a minute, which would miss the job's end. So it has the
// master wake it instead.
function rest() {
  return new Promise((resolve) => {
    const later = () => setTimeout(resolve, REFRESH_MS);
    if (!document.hidden) return later();
    document.onvisibilitychange = resolve;
    fetch(`sleep${location.search}`, {cache: "no-store", signal: AbortSignal.timeout(2 * PATIENCE_MS)})
        .then((response) => (response.ok ? resolve() : later()), later);
  });
}

// A job that has failed or was cancelled may be resumed, so its page goes on asking.
function drawUnconfirmed(reason) {
  const time = confirmedAt?.toLocaleTimeString();
  if (shown && hasEnded(shown)) {
    $("master").textContent = `no master here since ${time}; \`nightjar status\` shows a resume elsewhere`;
    return;
  }
  say("", reason + (shown ? ` Below is the job at ${time}.` : ""));
  document.querySelector("main").className = "stale";
  document.title = "no master · Nightjar";
}

async function refresh() {
  const overdue = setTimeout(drawUnconfirmed, OVERDUE_MS, "The master does not answer yet.");
  try {
    const status = await fetchStatus();
    if (shown && status.job.id !== shown.job.id) return location.reload();
    [earlier, shown, confirmedAt] = [shown, status, new Date()];
    drawVerdict(status);
    draw();
    document.querySelector("main").className = "";
    if (status.state === "succeeded") return;
  } catch (error) {
    drawUnconfirmed(error.message);
  } finally {
    clearTimeout(overdue);
  }
  rest().then(refresh);
}

$("measure").addEventListener("change", draw);
for (const map of [$("tasks"), $("shards")]) map.addEventListener("click", pick);
addEventListener("resize", draw);
refresh();
