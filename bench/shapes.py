"""Helpers for drawing SVG charts."""

from html import escape

WIDTH, MARGIN = 850, 20
INK, FAINT, OURS, OLDER, PEER = "#1f2933", "#616e7c", "#0b6fb8", "#9cc7e6", "#b4bcc4"


def document(shapes, height):
    style = f'viewBox="0 0 {WIDTH} {height}" width="{WIDTH}" font-family="system-ui, sans-serif" font-size="13"'
    body = "\n".join(['<rect width="100%" height="100%" fill="white"/>', *shapes])
    return f'<svg xmlns="http://www.w3.org/2000/svg" {style}>\n{body}\n</svg>\n'


def title(x, top, words):
    return text(x, top + 10, words, INK, 'font-size="15" font-weight="600"')


def text(x, y, words, colour, more=""):
    return f'<text x="{x:.0f}" y="{y}" fill="{colour}" {more}>{escape(words)}</text>'
