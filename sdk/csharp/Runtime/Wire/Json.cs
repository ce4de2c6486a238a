using System;
using System.Collections.Generic;
using System.Globalization;
using System.Text;

namespace Edgeward.Wire
{
    /// <summary>
    /// A JSON value, for the topology, since .NET Standard 2.0 has no parser that works without reflection.
    /// What is absent reads as null, zero or empty, as in protobuf. Malformed text throws <see cref="FormatException"/>.
    /// </summary>
    internal struct Json
    {
        private const int MaxDepth = 32;

        /// <summary>A dictionary, a list, or the text of any other value but null.</summary>
        private readonly object _value;

        private Json(object value)
        {
            _value = value;
        }

        public bool IsNull => _value == null;

        public string Text => _value as string;

        public bool Boolean => Text == "true";

        public long Integer => Text == null ? 0 : long.Parse(Text, NumberStyles.AllowLeadingSign, CultureInfo.InvariantCulture);

        public IReadOnlyList<Json> Items => _value as IReadOnlyList<Json> ?? Array.Empty<Json>();

        public Json this[string name]
        {
            get
            {
                Json member = default(Json);
                (_value as Dictionary<string, Json>)?.TryGetValue(name, out member);
                return member;
            }
        }

        public static Json Parse(string text) => new Parser(text).ReadValue(0);

        private sealed class Parser
        {
            private readonly string _text;
            private int _at;

            public Parser(string text)
            {
                _text = text;
            }

            private char Current => _at < _text.Length ? _text[_at] : throw new FormatException("The JSON is cut short.");

            public Json ReadValue(int depth)
            {
                if (depth > MaxDepth) throw new FormatException("The JSON is nested too deeply.");
                if (Accept('"')) return new Json(ReadString());
                if (Accept('['))
                {
                    var items = new List<Json>();
                    while (HasMore(']', items.Count)) items.Add(ReadValue(depth + 1));
                    return new Json(items);
                }
                if (Accept('{'))
                {
                    var members = new Dictionary<string, Json>();
                    while (HasMore('}', members.Count))
                    {
                        Expect('"');
                        string name = ReadString();
                        Expect(':');
                        members[name] = ReadValue(depth + 1);
                    }
                    return new Json(members);
                }
                int start = _at;
                while (char.IsLetterOrDigit(Current) || Current == '-' || Current == '+' || Current == '.') _at++;
                if (_at == start) throw new FormatException($"The JSON has no value at {_at}.");
                string word = _text.Substring(start, _at - start);
                return new Json(word == "null" ? null : word);
            }

            private bool HasMore(char closer, int soFar)
            {
                if (Accept(closer)) return false;
                if (soFar > 0) Expect(',');
                return true;
            }

            private string ReadString()
            {
                int start = _at;
                while (Current != '"' && Current != '\\') _at++;
                if (Current == '"') return _text.Substring(start, _at++ - start);

                var text = new StringBuilder().Append(_text, start, _at - start);
                for (char next = Take(); next != '"'; next = Take()) text.Append(next == '\\' ? Unescape(Take()) : next);
                return text.ToString();
            }

            private char Unescape(char letter)
            {
                if (letter == 'u') return (char)ushort.Parse(new string(new[] { Take(), Take(), Take(), Take() }), NumberStyles.HexNumber);
                int index = "bfnrt".IndexOf(letter);
                return index < 0 ? letter : "\b\f\n\r\t"[index];
            }

            private char Take()
            {
                char next = Current;
                _at++;
                return next;
            }

            private bool Accept(char wanted)
            {
                while (Current <= ' ') _at++;
                if (Current != wanted) return false;
                _at++;
                return true;
            }

            private void Expect(char wanted)
            {
                if (!Accept(wanted)) throw new FormatException($"The JSON lacks a '{wanted}' at {_at}.");
            }
        }
    }
}
