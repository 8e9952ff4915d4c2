// Keeps the status page current, and says so when it cannot. The gateway renders all content.

const UPDATE_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 8000;
const MAX_AGE_MS = UPDATE_INTERVAL_MS + REQUEST_TIMEOUT_MS + 2000;

let updateTime = Date.now();
let title = document.title;
/** Why the last request failed, or "" if it succeeded. */
let failure = "";

/**
 * @param {string} id
 * @returns {HTMLElement}
 */
function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/**
 * @returns {Promise<Document>}
 */
async function fetchPage() {
  const request = new AbortController();
  setTimeout(() => request.abort(), REQUEST_TIMEOUT_MS);
  // fetch refuses a URL with credentials, which location.href can have.
  const response = await fetch(location.origin + location.pathname, { signal: request.signal });
  const page = new DOMParser().parseFromString(await response.text(), "text/html");
  if (!response.ok || !page.getElementById("updated")) {
    throw new Error(`The reply, with HTTP status ${response.status}, is not a status page.`);
  }
  return page;
}

/**
 * Replaces only the parts that differ, so that a selection in the others remains.
 * @param {Document} page
 * @returns {void}
 */
function applyPage(page) {
  title = page.title;
  page.querySelectorAll("[data-live]").forEach((part) => {
    if (!getElement(part.id).isEqualNode(part)) {
      getElement(part.id).replaceWith(part);
    }
  });
}

/**
 * @returns {void}
 */
function renderContact() {
  const age = Date.now() - updateTime;
  // A hidden tab updates rarely, because the browser throttles its timers.
  const isLost = failure !== "" || (age > MAX_AGE_MS && !document.hidden);
  document.body.classList.toggle("stale", isLost);
  document.title = isLost ? "duplexfs: no contact" : title;
  getElement("contact").hidden = !isLost;
  getElement("failure").textContent = failure;
  getElement("age").textContent = age < 120000 ? `${Math.round(age / 1000)} s` : `${Math.round(age / 60000)} min`;
}

/**
 * @param {Error} error
 * @returns {string}
 */
function describeFailure(error) {
  if (error instanceof DOMException) {
    return `It did not answer within ${REQUEST_TIMEOUT_MS / 1000} s.`;
  }
  return error instanceof TypeError ? "The connection failed." : error.message;
}

/**
 * @returns {Promise<void>}
 */
async function updatePage() {
  try {
    applyPage(await fetchPage());
    updateTime = Date.now();
    failure = "";
  } catch (error) {
    failure = describeFailure(/** @type {Error} */ (error));
  }
  renderContact();
  setTimeout(updatePage, UPDATE_INTERVAL_MS);
}

setTimeout(updatePage, UPDATE_INTERVAL_MS);
setInterval(renderContact, 1000);
document.addEventListener("visibilitychange", renderContact);
