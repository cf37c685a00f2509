// Requests and rendering that all panels share. Values reach the page only as
// text nodes, never as markup.

const REQUEST_TIMEOUT_MS = 65_000; // Above the longest timeout of a search.
const HTTP_UNAUTHORIZED = 401;

export const getElement = (id) => document.getElementById(id);

export const formatCount = (count) => count.toLocaleString("en-US");

export function createElement(tag, content, properties = {}) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(content);
  return element;
}

// Returns the response body as text, or throws the API's error message. The API
// key's field appears once the node asks for a key, which is stored nowhere else.
export async function fetchText(path, { body, timeoutMs = REQUEST_TIMEOUT_MS } = {}) {
  const apiKey = getElement("api-key").value.trim();
  const response = await fetch(path, {
    method: body === undefined ? "GET" : "POST",
    headers: apiKey === "" ? {} : { Authorization: `Bearer ${apiKey}` },
    body,
    signal: AbortSignal.timeout(timeoutMs),
  });
  if (response.status === HTTP_UNAUTHORIZED) {
    getElement("api-key-label").hidden = false;
    getElement("metrics-link").hidden = true; // A link cannot send the key.
  }
  if (!response.ok) throw new Error((await response.json()).error.message);
  return response.text();
}

export const fetchJson = async (path, options) => JSON.parse(await fetchText(path, options));

const latestCalls = new Map();

// Runs `action`, and shows its error, or none, in the element `errorId`, unless a
// later call has that element. `action` gets a function that returns whether none has.
export async function reportErrors(errorId, action) {
  const call = Symbol();
  latestCalls.set(errorId, call);
  const isLatest = () => latestCalls.get(errorId) === call;
  try {
    await action(isLatest);
    if (isLatest()) getElement(errorId).textContent = "";
  } catch (error) {
    if (isLatest()) getElement(errorId).textContent = error.message;
  }
}

// Fills a table with one row per item. `columns` maps each heading to a function
// of the item, which returns a string, an element or a number.
export function renderTable(id, items, columns) {
  const rows = items.map((item) => Object.values(columns).map((getCell) => getCell(item)));
  const createRow = (tag, cells) => {
    const row = document.createElement("tr");
    cells.forEach((cell, index) => {
      const className = typeof rows[0][index] === "number" ? "number" : "";
      const content = typeof cell === "number" ? formatCount(cell) : cell;
      row.append(createElement(tag, content, { className }));
    });
    return row;
  };
  const body = document.createElement("tbody");
  if (rows.length > 0) body.append(createRow("th", Object.keys(columns)));
  for (const cells of rows) body.append(createRow("td", cells));
  // Replacing equal rows would clear the user's text selection.
  if (!body.isEqualNode(getElement(id).firstChild)) getElement(id).replaceChildren(body);
}
