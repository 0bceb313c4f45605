// DOM construction. Strings always become text nodes, and are never parsed as HTML.

export function createElement(tagName, properties, ...children) {
  const element = Object.assign(document.createElement(tagName), properties);
  element.append(...children);
  return element;
}

/** Keeps the nodes that have not changed, so that a refresh preserves focus, selected text and a click in progress. */
function updateChildren(target, source) {
  const children = [...source.childNodes];
  if (children.length !== target.childNodes.length) {
    target.replaceChildren(...children);
    return;
  }
  [...target.childNodes].forEach((current, index) => {
    if (current.cloneNode().isEqualNode(children[index].cloneNode())) updateChildren(current, children[index]);
    else current.replaceWith(children[index]);
  });
}

export function setContent(elementId, ...children) {
  updateChildren(document.getElementById(elementId), createElement("div", {}, ...children));
}

/** Shows up to `maxRowCount` of `items`. `getCells(item)` returns each cell as a node, a string or an array of them. */
export function setRows(elementId, items, maxRowCount, getCells) {
  const createRow = (cells, colSpan) =>
    createElement("tr", {}, ...cells.map(cell => createElement("td", {colSpan}, ...[cell].flat())));
  const rows = items.slice(0, maxRowCount).map(item => createRow(getCells(item), 1));
  if (items.length > maxRowCount) rows.push(createRow([`and ${items.length - maxRowCount} more`], 3));
  if (items.length === 0) rows.push(createRow(["none"], 3));
  setContent(elementId, ...rows);
}

/** Returns a link that sets the URL fragment, which holds the selected `member` or a `search`. */
export function createLink(parameters, ...children) {
  return createElement("a", {href: `#${new URLSearchParams(parameters)}`}, ...children);
}

export const createMemberLink = name => createLink({member: name}, name);
