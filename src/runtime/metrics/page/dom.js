// DOM construction. Strings always become text nodes, and are never parsed as HTML.

export function createElement(tagName, properties, ...children) {
  const element = Object.assign(document.createElement(tagName), properties);
  element.append(...children);
  return element;
}

function updateAttributes(target, source) {
  for (const name of new Set([...target.getAttributeNames(), ...source.getAttributeNames()])) {
    const value = source.getAttribute(name);
    if (value === target.getAttribute(name)) continue;
    if (value === null) target.removeAttribute(name);
    else if (name === "style") target.style.cssText = value;  // The content security policy blocks the attribute.
    else target.setAttribute(name, value);
  }
}

/** Updates nodes in place, so that a refresh preserves focus and a click in progress. No link changes its target. */
function updateChildren(target, source) {
  const children = [...source.childNodes];
  const currentChildren = [...target.childNodes];
  currentChildren.forEach((current, index) => {
    const child = children[index];
    if (!child) {
      current.remove();
    } else if (current.nodeName !== child.nodeName || current.href !== child.href) {
      current.replaceWith(child);
    } else if (current instanceof Element) {
      updateAttributes(current, child);
      updateChildren(current, child);
    } else if (current.data !== child.data) {
      current.data = child.data;
    }
  });
  target.append(...children.slice(currentChildren.length));
}

export function setContent(elementId, ...children) {
  const element = document.getElementById(elementId);
  const focused = document.activeElement;
  updateChildren(element, createElement("div", {}, ...children));
  // The focused link may have moved to another row.
  if (focused.isConnected) return;
  [...element.querySelectorAll("a")].find(link => link.href === focused.href)?.focus({preventScroll: true});
}

/**
 * Shows up to `initialRowCount` of `items`, or all if the element has the class "expanded".
 * `getCells(item)` returns each cell as a node, a string or an array of them.
 */
export function setRows(elementId, items, initialRowCount, getCells) {
  const maxRowCount = document.getElementById(elementId).classList.contains("expanded") ? Infinity : initialRowCount;
  const createRow = (cells, colSpan) =>
    createElement("tr", {}, ...cells.map(cell => createElement("td", {colSpan}, ...[cell].flat())));
  const rows = items.slice(0, maxRowCount).map(item => createRow(getCells(item), 1));
  if (items.length > maxRowCount) {
    rows.push(createRow([createElement("button", {}, `Show ${items.length - maxRowCount} more`)], 3));
  }
  if (items.length === 0) rows.push(createRow(["none"], 3));
  setContent(elementId, ...rows);
}

/** Returns a link that sets the URL fragment, which holds the selected `member` or a `search`. */
export function createLink(parameters, ...children) {
  return createElement("a", {href: `#${new URLSearchParams(parameters)}`}, ...children);
}

export const createMemberLink = name => createLink({member: name}, name);
