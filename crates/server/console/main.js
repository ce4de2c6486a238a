// The console: keeps asking while the tab is in view, and shows the page that the fragment names.

import * as api from "./api.js";
import { drawCharts } from "./chart.js";
import { Cluster } from "./cluster.js";
import { $, h, update } from "./dom.js";
import { figures, homePanel, news } from "./home.js";
import { ClusterMap, loadLandMask } from "./map.js";
import { partitionPage, readable } from "./pages.js";
import { partitionPanel } from "./partition.js";
import { zonePanel } from "./zone.js";

const OVERVIEW_MS = 800;
const LOCATE_MS = 500;
const DEMO_MS = 250;

api.takeTokenFromLink();
const cluster = new Cluster();
const map = new ClusterMap(cluster, await loadLandMask());
/** The partition whose page is open, and the last answer about it. */
let partition = null;

async function refreshOverview() {
  const overview = await api.ask("/v1/get-overview");
  if (!cluster.zones || overview.catalog_version > cluster.catalog_version) {
    cluster.setTopology(await api.ask("/v1/get-topology"));
    api.learnAddresses(cluster.zones);
    map.arrange();
  }
  map.launch(cluster.setOverview(overview), OVERVIEW_MS);
  drawCharts(cluster.history);
  const source = `live, from n${overview.node} in ${cluster.siteName(overview.node)}`;
  update($("#source"), h("i.up"), h("span.muted", ` ${source}`));
  document.body.classList.remove("stale");
}

function showStale(error) {
  update($("#source"), h("span.bad", { title: error.message }, "No answer. Trying the next node…"));
  document.body.classList.add("stale");
}

async function refreshDemo() {
  const { players, killed } = await api.ask("/demo/state");
  Object.assign(cluster, { players, killed: new Set(killed) });
  map.crowd.update(performance.now());
}

async function refreshPartition() {
  const asked = partition;
  const path = `/v1/locate?keyspace=${asked.keyspace}&partition=${asked.name}&timeout_ms=2000`;
  try {
    Object.assign(asked, { location: await api.ask(path), error: null });
  } catch (error) {
    asked.error = error;
  }
}

/** Asks nothing while the tab is hidden, so that a forgotten one costs the cluster nothing. */
async function repeat(periodMs, isWanted, refresh, showFailure) {
  for (;;) {
    const pause = new Promise((resolve) => setTimeout(resolve, periodMs));
    if (!document.hidden && api.hasToken() && isWanted()) {
      try {
        await refresh();
        render();
      } catch (error) {
        // Even a slip in drawing must not end the loop, or the page would stand still as "live".
        if (!error.reason) reportError(error);
        else if (error.status === 401) askForToken(error.message);
        else showFailure?.(error);
      }
    }
    await pause;
  }
}

function render() {
  if (!cluster.overview) return;
  const [, page = "", name = ""] = location.hash.split("/");
  const zone = page === "zone" && cluster.zones.find((zone) => zone.name === readable(name));
  document.body.classList.toggle("demo", cluster.players.length > 0);
  update($("#figures"), figures(cluster));
  update($("#news"), news(cluster));
  if (partition) update($("#panel"), partitionPanel(cluster, partition));
  else update($("#panel"), zone ? zonePanel(cluster, zone) : homePanel(cluster, page));
  map.show(partition ?? { zone });
}

function navigate() {
  // A new demo's link differs from the last one's only in its fragment.
  if (api.takeTokenFromLink()) location.reload();
  const [page, ...names] = location.hash.match(/^#\/partition\/([^/]+)\/(.+)$/) ?? [];
  const [keyspace, name] = names.map((text) => text.replace(/[&+#]/g, encodeURIComponent));
  partition = page ? { page, keyspace, name } : null;
  $("#panel").scrollTop = 0;
  render();
}

function askForToken(why = "") {
  api.signOut();
  $("#sign-in .bad").textContent = why;
  $("#sign-in").showModal();
}

function onSubmit(form, take) {
  form.onsubmit = (event) => {
    event.preventDefault();
    take(form.querySelector("input").value.trim());
    form.reset();
  };
}

onSubmit($("#sign-in form"), (token) => {
  api.signIn(token);
  $("#sign-in").close();
});
onSubmit($("#find"), (text) => {
  const [keyspace, ...name] = text.split("/");
  location.hash = partitionPage(encodeURIComponent(keyspace), name.join("/"));
});
$("#sign-in").oncancel = (event) => event.preventDefault();
document.onclick = ({ target }) => {
  if (target.dataset.post)
    api.ask(target.dataset.post, "POST").catch(({ message }) => alert(message));
};
onhashchange = navigate;

navigate();
if (!api.hasToken()) askForToken();
repeat(OVERVIEW_MS, () => true, refreshOverview, showStale);
repeat(LOCATE_MS, () => partition, refreshPartition);
repeat(DEMO_MS, () => api.isDemo() && cluster.overview, refreshDemo);
